//! Short runs of `rootline chaos`.

use std::process::{Command, Output};

fn rootline(dir: &tempfile::TempDir, args: &str) -> (Output, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rootline"));
    let output = command.args(args.split(' ')).current_dir(dir).output().unwrap();
    let text = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
    (output, text)
}

#[test]
fn the_promises_hold_through_faults_and_a_doctored_record_fails() {
    let dir = tempfile::tempdir().unwrap();
    let (run, report) = rootline(
        &dir,
        "chaos --seed 1 --faults basic --seconds 40 --overlap 2 --writers 10 --readers 4 --tokens",
    );
    assert!(run.status.success(), "{report}");
    // These two time the nodes, and so need a quiet machine.
    let untried =
        report.lines().filter(|line| line.contains("untried")).filter_map(|line| line.split(' ').next());
    let untried = untried.filter(|&promise| cfg!(feature = "sql") || promise != "sql");
    assert_eq!(Vec::from_iter(untried), ["refusals", "takeovers"], "{report}");

    // Adds a last reply that denies the last path that was read.
    let history = std::fs::read_to_string(dir.path().join("chaos-history.jsonl")).unwrap();
    let mut lines: Vec<_> = history.lines().collect();
    let last_path = lines.iter().rfind(|line| line.contains(r#"{"ok":{"path":"#)).unwrap();
    let mut lie: serde_json::Value = serde_json::from_str(last_path).unwrap();
    lie["op"]["start"] = (u64::MAX / 2).into();
    lie["op"]["end"] = (u64::MAX / 2).into();
    lie["op"]["outcome"] = serde_json::json!({"failed": {"refused": {
        "status": 404, "code": "unknown_node", "message": "gone", "retryable": false, "retry_after_header": false,
    }}});
    let lie = lie.to_string();
    lines.insert(lines.len() - 1, &lie);
    std::fs::write(dir.path().join("doctored.jsonl"), lines.join("\n")).unwrap();

    let (check, report) = rootline(&dir, "chaos check doctored.jsonl");
    assert!(!check.status.success() && report.contains("is absent, but line"), "{report}");
}

#[test]
fn the_promises_hold_through_link_faults_and_restart_loops_and_in_backups() {
    let dir = tempfile::tempdir().unwrap();
    let args = "chaos --seed 2 --faults groups,links --backups --seconds 60 --writers 10 --readers 4";
    let (run, report) = rootline(&dir, args);
    assert!(run.status.success(), "{report}");
    let history = std::fs::read_to_string(dir.path().join("chaos-history.jsonl")).unwrap();
    for reached in [r#""harm":{"links""#, r#""harm":"restart_loop""#, r#""what":"restore: "#] {
        assert!(history.contains(reached), "{reached}\n{report}");
    }
}

#[test]
fn lost_copies_of_slots_cost_nothing_while_nodes_are_killed() {
    let dir = tempfile::tempdir().unwrap();
    let args = "chaos --seed 3 --faults groups --lose-copies --seconds 30 --writers 4 --readers 2 --trees 16";
    let (run, report) = rootline(&dir, args);
    assert!(run.status.success(), "{report}");
}

#[test]
fn a_store_that_goes_back_keeps_its_copy_and_all_later_appends() {
    let dir = tempfile::tempdir().unwrap();
    let (run, report) =
        rootline(&dir, "chaos --seed 4 --faults rollbacks --seconds 30 --writers 8 --readers 3");
    assert!(run.status.success() && report.contains("rollback("), "{report}");
}
