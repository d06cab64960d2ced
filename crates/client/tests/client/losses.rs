//! A process that ends with unsaved nodes fails. Each case runs in a copy of this program.

use std::process::Command;
use std::time::Duration;

use rootline_client::protocol::Code;

use crate::mock::{Mock, eventually, refuse, saved};

const CASE: &str = "WRITER_ENDING";

async fn end_a_writer(case: &str) {
    let (is_refused, is_stuck) = (case.starts_with("refused"), case.starts_with("stuck"));
    let node = Mock::start(move |seen| async move {
        match seen.number {
            0 => saved(7..7),
            _ if is_refused => refuse(Code::Conflict.error("the stream is sealed")),
            _ if is_stuck => std::future::pending().await,
            _ => saved(7..8),
        }
    })
    .await;
    let writer = node.client().writer("t").await.unwrap();
    let durable = writer.durable(writer.append(None, None, &[]).await.unwrap());
    match case {
        "saved, dropped" => {
            drop(writer);
            durable.await.unwrap();
        }
        "refused, told" => assert!(writer.close().await.is_err()),
        "refused, dropped" => {
            drop((writer, durable));
            eventually(async || node.calls().len() == 2).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        "stuck, dropped" => drop(writer),
        "stuck, exit" => std::process::exit(0),
        _ => unreachable!(),
    }
}

#[tokio::test]
async fn the_process_fails_exactly_if_nodes_are_unsaved_and_nobody_was_told() {
    if let Ok(case) = std::env::var(CASE) {
        return end_a_writer(&case).await;
    }
    for (case, status) in [
        ("saved, dropped", 0),
        ("refused, told", 0),
        ("refused, dropped", 1),
        ("stuck, dropped", 1),
        ("stuck, exit", 1),
    ] {
        let mut copy = Command::new(std::env::current_exe().unwrap());
        let ended = copy.arg("losses::").env(CASE, case).output().unwrap();
        let said = String::from_utf8_lossy(&ended.stderr);
        assert_eq!(
            (ended.status.code(), said.contains("rootline: ")),
            (Some(status), status == 1),
            "{case}: {said}"
        );
    }
}
