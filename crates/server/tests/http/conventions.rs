//! What HTTP itself asks of a server.

use reqwest::Method;
use rootline_protocol::{Format, Role, encode_batch};
use tokio::io::AsyncWriteExt;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_and_no_absence_may_be_cached() {
    let rig = Rig::with_tree(|_| {}).await;
    let root = rig.open_stream().await;
    json(rig.append(Format::Json, &chain(root, 1, b"x"))).await;
    let (saved, absent) = (path_to(root), path_to(root + 1));
    for (route, status) in
        [(&*saved, 200), (&*absent, 404), ("/v1/trees/t/keys?key=k", 200), ("/healthz", 200)]
    {
        let reply = rig.get(route).send().await.unwrap();
        assert_eq!(reply.status(), status);
        assert_eq!(reply.headers()["cache-control"], "no-store", "{route}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_page_of_any_role_may_be_cached() {
    for role in [Role::Query, Role::Compact] {
        let rig = Rig::start(config(role), &store()).await;
        for route in ["/openapi.json", "/healthz", "/metrics", "/nowhere"] {
            assert_eq!(
                rig.get(route).send().await.unwrap().headers()["cache-control"],
                "no-store",
                "{route}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn in_plain_metrics_each_sample_follows_a_type_of_that_format_and_of_its_name() {
    let text = Rig::with_tree(|_| {}).await.get("/metrics").send().await.unwrap().text().await.unwrap();
    let mut names = Vec::new();
    for line in text.lines().filter(|line| !line.starts_with("# HELP ")) {
        match Vec::from_iter(line.split([' ', '{']))[..] {
            ["#", "TYPE", name, "counter" | "gauge"] => names = vec![name.to_owned()],
            ["#", "TYPE", name, "histogram"] => {
                names = ["_sum", "_count", "_bucket"].map(|end| format!("{name}{end}")).into()
            }
            ref words => assert!(names.iter().any(|name| name == words[0]), "{line}"),
        }
    }
    assert!(text.contains("# TYPE rootline_node_info gauge\nrootline_node_info{"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn head_gives_a_paths_headers_and_leaves_the_connection_usable() {
    let rig = Rig::with_tree(|_| {}).await;
    let root = rig.open_stream().await;
    json(rig.append(Format::Json, &chain(root, 3, b"x"))).await;
    let head = format!("HEAD {} HTTP/1.1\r\nHost: localhost\r\n\r\n", path_to(root + 2));
    let mut socket = rig.raw(&format!("{head}GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")).await;
    let (status, head) = read_head(&mut socket).await;
    assert!(status == 200 && head.contains("rootline-rows: 3") && !head.contains("content-length"), "{head}");
    assert_eq!(read_reply(&mut socket).await, (200, "ok\n".to_owned()));
    rig.wait_for(QUERIES_HELD, 0).await;
    let wrong_method = rig.request(Method::OPTIONS, &path_to(root)).send().await.unwrap();
    assert_eq!(wrong_method.headers()["allow"], "GET,HEAD");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunked_append_is_invited_and_then_read_in_any_pieces() {
    let rig = Rig::with_tree(|_| {}).await;
    let root = rig.open_stream().await;
    let mut socket = rig
        .raw(
            "POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\
             Content-Type: Application/Vnd.Apache.Arrow.Stream; charset=binary\r\nContent-Encoding: Identity\r\n\r\n",
        )
        .await;
    assert_eq!(read_head(&mut socket).await.0, 100);
    for piece in encode_batch(Format::Arrow, &chain(root, 3, b"x")).chunks(7) {
        let framed = [format!("{:x};note=1\r\n", piece.len()).as_bytes(), piece, b"\r\n"].concat();
        socket.write_all(&framed).await.unwrap();
    }
    socket.write_all(b"0\r\nA-Trailer: 1\r\n\r\n").await.unwrap();
    assert_eq!(read_reply(&mut socket).await, (200, "{}".to_owned()));
    assert_eq!(json(rig.get("/v1/trees/t")).await["nodes"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_no_one_would_read_is_refused() {
    let rig = Rig::with_tree(|_| {}).await;
    for (method, route, body) in [
        (Method::POST, "/v1/trees/t/streams", r#"{"name": "nightly"}"#),
        (Method::PUT, "/v1/trees/t", "partitions=16"),
        (Method::DELETE, "/v1/trees/t", r#"{"incarnation": "0000000000000001"}"#),
        (Method::GET, "/v1/trees/t/counts", r#"{"kinds": ["crash"]}"#),
    ] {
        let message = refused(rig.request(method, route).body(body), 400, "bad_request").await;
        assert!(message.contains("takes no body"), "{route}: {message}");
    }
    assert!(json(rig.post("/v1/trees/t/streams").body("{}")).await["first_id"].is_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn long_json_is_compressed_for_a_client_that_asks_and_nothing_else_is() {
    let rig = Rig::with_tree(|_| {}).await;
    let batch = chain(rig.open_stream().await, 20_000, b"a \"line\" of text\n");
    json(rig.append(Format::Arrow, &batch)).await;
    let (path, search) = (path_to(batch.end_id() - 1), "/v1/trees/t/events?limit=500");
    let ask = async |route: &str, format: Format, accepted: &str| {
        let request =
            rig.get(route).header("accept", format.media_type()).header("accept-encoding", accepted);
        let reply = request.send().await.unwrap().error_for_status().unwrap();
        let coding =
            reply.headers().get("content-encoding").map(|coding| coding.to_str().unwrap().to_owned());
        (coding, reply.bytes().await.unwrap())
    };
    let cases = [
        ("gzip", Some("gzip")),
        ("deflate, gzip, br, zstd", Some("zstd")),
        ("zstd;q=0.5, GZIP", Some("gzip")),
        ("zstd; q=0, gzip;q=0", None),
        ("identity, gzip;q=0.1", None),
        ("br, *, gzipped", None),
    ];
    for route in [&path, search] {
        let nodes = |text: &[u8]| serde_json::from_slice::<serde_json::Value>(text).unwrap()["nodes"].take();
        let plain = rig.get(route).send().await.unwrap().bytes().await.unwrap();
        for (accepted, expected) in cases {
            let (coding, sent) = ask(route, Format::Json, accepted).await;
            assert_eq!(coding.as_deref(), expected, "{accepted}");
            let mut text = Vec::new();
            match expected {
                Some("gzip") => {
                    std::io::copy(&mut flate2::read::GzDecoder::new(&sent[..]), &mut text).map(drop).unwrap()
                }
                // Many clients read only one frame.
                Some(_) => {
                    std::io::copy(&mut zstd::Decoder::new(&sent[..]).unwrap().single_frame(), &mut text)
                        .map(drop)
                        .unwrap()
                }
                None => text = sent.to_vec(),
            }
            assert!(nodes(&text) == nodes(&plain) && (expected.is_none() || 4 * sent.len() < plain.len()));
        }
    }
    assert_eq!(ask(&path, Format::Arrow, "zstd").await.0, None);
    assert_eq!(ask("/v1/trees", Format::Json, "zstd").await.0, None);
}
