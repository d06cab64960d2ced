//! `rootline serve` and `rootline verify` as processes, against stores that are down, wrong or striped.

mod backups;
mod clouds;
mod credentials;
mod full_store;
mod mock;
mod readiness;
mod tls;
mod tokens;

use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rootline_client::Client;
use rootline_protocol::{Event, NodeId, PathQuery};
use rootline_standin::{Faults, Profile, Standin};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};
use tokio::time::timeout;

/// Only ever reached by a test that is about to fail.
const GIVE_UP: Duration = Duration::from_secs(60);

fn rootline(words: &str, stores: &[&Standin]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rootline"));
    command.args(words.split(' ')).args(["--store", "s3://bucket/some/prefix"]);
    for store in stores {
        command.args(["--endpoint", store.url()]);
    }
    command.env_clear().envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

fn serve(stores: &[&Standin]) -> Command {
    rootline("serve --role ingest --listen 127.0.0.1:0", stores)
}

/// What a command that must fail for good says.
async fn failure(command: &mut Command) -> String {
    let output = timeout(GIVE_UP, command.output()).await.unwrap().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(1), "{said}");
    said
}

fn http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

struct Node {
    child: Child,
    url: String,
    log: Lines<BufReader<ChildStderr>>,
}

impl Node {
    async fn spawn(command: &mut Command) -> Node {
        let mut child = command.spawn().unwrap();
        let first_line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
        let url = first_line.unwrap().strip_prefix("listening on ").unwrap().to_owned();
        Node { url, log: BufReader::new(child.stderr.take().unwrap()).lines(), child }
    }

    async fn logged(&mut self, text: &str) -> String {
        loop {
            let line = timeout(GIVE_UP, self.log.next_line()).await.unwrap().unwrap().expect("the log ended");
            if line.contains(text) {
                return line;
            }
        }
    }

    /// The engine's lines use the word too.
    async fn started(&mut self) {
        while !self.logged("serving").await.contains("rootline_server::server") {}
    }

    async fn get(&self, route: &str, token: &str) -> reqwest::Response {
        http_client().get(format!("{}{route}", self.url)).bearer_auth(token).send().await.unwrap()
    }

    async fn health(&self) -> u16 {
        self.get("/healthz", "").await.status().as_u16()
    }

    async fn metric(&self, series: &str) -> u64 {
        let text = self.get("/metrics", "").await.text().await.unwrap();
        text.lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).expect(series)
    }

    /// Saves a path of this many nodes in the tree `t`, and returns its leaf.
    async fn save_path(&self, nodes: usize) -> NodeId {
        let client = Client::new(&self.url).unwrap();
        client.create_tree("t", None).await.unwrap();
        let (writer, mut leaf) = (client.writer("t").await.unwrap(), None);
        for _ in 0..nodes {
            let id =
                writer.append(leaf, None, &[Event { kind: "log", time: None, body: b"x" }]).await.unwrap();
            writer.wait_durable(id).await.unwrap();
            leaf = Some(id);
        }
        leaf.unwrap()
    }
}

fn terminate(child: &Child) {
    kill(Pid::from_raw(child.id().unwrap() as i32), Signal::SIGTERM).unwrap();
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(GIVE_UP, wait).await.unwrap_or_else(|_| panic!("it never came true that {what}"));
}

async fn store() -> Standin {
    Standin::temporary(Profile::Instant).await.unwrap()
}

fn outage() -> Faults {
    Faults { outage: true, ..Faults::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_waits_for_its_store_and_is_unhealthy_while_it_starts_and_drains() {
    let store = store().await;
    store.set_faults(outage()).unwrap();
    let mut node = Node::spawn(&mut serve(&[&store])).await;
    node.logged("waiting for the object store").await;
    assert_eq!(node.health().await, 503);

    store.set_faults(Faults::default()).unwrap();
    node.started().await;
    assert_eq!(node.health().await, 200);
    node.save_path(1).await;

    // The outage keeps the hand-over from finishing.
    store.set_faults(outage()).unwrap();
    terminate(&node.child);
    node.logged("draining").await;
    assert_eq!(node.health().await, 503);
    assert_eq!(node.get("/v1/status", "").await.status(), 200);
    assert!(timeout(GIVE_UP, node.child.wait()).await.unwrap().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_be_safe_says_why_and_exits() {
    let store = store().await;
    assert!(failure(serve(&[&store]).env_remove("AWS_ACCESS_KEY_ID")).await.contains("AWS_ACCESS_KEY_ID"));
    assert!(failure(serve(&[&store]).env("ROOTLINE_ADMIN_TOKEN", "")).await.contains("ROOTLINE_ADMIN_TOKEN"));
    assert!(failure(&mut serve(&[&store, &store])).await.contains("twice"));
    assert!(
        failure(&mut rootline("serve --role query --listen 0.0.0.0:0", &[&store])).await.contains("token")
    );
    // 0.0.0.0 does not count as loopback, and yet leads to the test's own store.
    let exposed = ["--endpoint", &store.url().replace("127.0.0.1", "0.0.0.0")];
    assert!(failure(serve(&[]).args(exposed)).await.contains("--allow-plaintext-store"));
    assert!(failure(rootline("verify t", &[]).args(exposed)).await.contains("--allow-plaintext-store"));
    assert_eq!(store.stats().puts, 0);
    Node::spawn(serve(&[]).args(exposed).env("ROOTLINE_ALLOW_PLAINTEXT_STORE", "1")).await.started().await;

    store.set_faults(Faults { ignore_conditions: true, ..Faults::default() }).unwrap();
    // The first start meets a new store, and the second one that is already marked.
    for _ in 0..2 {
        assert!(failure(&mut serve(&[&store])).await.contains("conditional writes"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_serves_and_stops_though_its_log_has_stalled_or_gone() {
    let store = store().await;
    for reader_stays in [true, false] {
        let Node { mut child, url, log } =
            Node::spawn(serve(&[&store]).args(["--log", "rootline_server=debug"])).await;
        let _unread = reader_stays.then_some(log);
        let http = http_client();
        let get =
            async |route: &str| http.get(format!("{url}{route}")).timeout(GIVE_UP).send().await.unwrap();
        for _ in 0..1500 {
            assert_eq!(get(&format!("/{}", "long".repeat(250))).await.status(), 404);
        }
        let metrics = get("/metrics").await.text().await.unwrap();
        let dropped = metrics.lines().find_map(|line| line.strip_prefix("rootline_log_lines_dropped_total "));
        assert!(!reader_stays || dropped.unwrap().parse::<u64>().unwrap() > 50);
        terminate(&child);
        assert!(timeout(GIVE_UP, child.wait()).await.unwrap().unwrap().success());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn up_and_the_stand_in_serve_and_stop_though_nobody_reads_their_output() {
    let folder = tempfile::tempdir().unwrap();
    let (_unread, full_pipe) = std::io::pipe().unwrap();
    let mut filler = full_pipe.try_clone().unwrap();
    std::thread::spawn(move || std::io::copy(&mut std::io::repeat(0), &mut filler));
    let start = |words: &str, name: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rootline"));
        command.args(words.split(' ')).arg("--dir").arg(folder.path().join(name)).kill_on_drop(true);
        command.stdout(full_pipe.try_clone().unwrap()).stderr(full_pipe.try_clone().unwrap()).spawn().unwrap()
    };

    let mut refused = start("store --listen 0.0.0.0:0", "exposed");
    assert_eq!(timeout(GIVE_UP, refused.wait()).await.unwrap().unwrap().code(), Some(1));

    let mut up = start("up --port 0 --ingest 1 --query 0 --compact 0 --store-profile instant", "cluster");
    eventually("the cluster is up", async || folder.path().join("cluster/cluster.json").exists()).await;
    terminate(&up);
    assert!(timeout(GIVE_UP, up.wait()).await.unwrap().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn striped_stores_open_only_in_their_own_order() {
    let (a, b, c) = &(store().await, store().await, store().await);
    let mut first = Node::spawn(&mut serve(&[a, b, c])).await;
    let leaf = first.save_path(40).await;
    first.child.kill().await.unwrap();
    // Each copy of the log keeps to one store, and each store has a marker and a witness.
    let objects = [a, b, c].map(|store| store.stats().objects);
    assert!(
        objects.iter().filter(|&&n| n > 40).count() == 2 && objects.iter().all(|&n| n > 1),
        "{objects:?}"
    );

    for wrong in [&[a, c, b][..], &[a, b], &[b]] {
        assert!(failure(&mut serve(wrong)).await.contains("same --endpoint list"));
        assert!(failure(&mut rootline("verify t", wrong)).await.contains("same --endpoint list"));
    }
    let verified = rootline("verify t", &[a, b, c]).output().await.unwrap();
    assert!(verified.status.success());
    assert!(String::from_utf8(verified.stdout).unwrap().contains("t is sound: 40 nodes"));
    let second = Node::spawn(&mut serve(&[a, b, c])).await;
    let path = Client::new(&second.url).unwrap().path("t", leaf, &PathQuery::default()).await.unwrap();
    assert_eq!(path.rows.len(), 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_come_from_files_and_the_environment_and_only_refusals_are_logged() {
    let (store, file) = (store().await, tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, "\u{feff}first-secret\r\nsecond-secret\r\n").unwrap();
    let mut command = serve(&[&store]);
    command.args(["--log-format", "json", "--read-token-file"]).arg(file.path());
    // A proxy is never used for a store on this machine. This one would not serve as one.
    let proxy = self::store().await;
    proxy.set_faults(outage()).unwrap();
    command.envs([("ROOTLINE_ADMIN_TOKEN", "admin-secret"), ("http_proxy", proxy.url())]);
    let mut node = Node::spawn(&mut command).await;
    node.started().await;

    for token in ["first-secret", "second-secret", "admin-secret"] {
        assert_eq!(node.get("/v1/trees", token).await.status(), 200);
    }
    let refusal = node.get("/v1/trees", "wrong-secret").await;
    let line = node.logged("request_id").await;
    assert!(!line.contains("secret"));
    let line: serde_json::Value = serde_json::from_str(&line).unwrap();
    assert_eq!((&line["status"], &line["path"]), (&401.into(), &"/v1/trees".into()));
    assert_eq!(line["request_id"], refusal.headers()["rootline-request-id"].to_str().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_a_damaged_object_and_passes_once_it_is_put_back() {
    let store = store().await;
    let mut node = Node::spawn(&mut serve(&[&store])).await;
    node.save_path(3).await;
    node.child.kill().await.unwrap();

    let (http, bucket) = (http_client(), format!("{}/bucket", store.url()));
    let fetch = async |url: &str| http.get(url).send().await.unwrap().bytes().await.unwrap().to_vec();
    let listing = String::from_utf8(fetch(&format!("{bucket}?list-type=2")).await).unwrap();
    let keys = listing.split("<Key>").skip(1).map(|rest| rest.split_once('<').unwrap().0);
    let key = keys.filter(|key| key.contains("/log-a/")).max().unwrap();
    let url = format!("{bucket}/{key}");
    let sound = fetch(&url).await;
    let mut damaged = sound.clone();
    damaged[sound.len() / 2] ^= 1;

    http.put(&url).body(damaged).send().await.unwrap().error_for_status().unwrap();
    let said = failure(&mut rootline("verify t", &[&store])).await;
    assert!(said.contains(key.strip_prefix("some/prefix/").unwrap()), "{key}: {said}");
    http.put(&url).body(sound).send().await.unwrap().error_for_status().unwrap();
    assert!(rootline("verify t", &[&store]).output().await.unwrap().status.success());
    assert!(failure(&mut rootline("verify other", &[&store])).await.contains("other"));
}
