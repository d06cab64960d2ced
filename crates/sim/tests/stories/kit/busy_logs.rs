//! A steady writer, which keeps the merges busy.

use super::*;

/// A log that [`keep_writing`] fills in about two seconds.
pub fn busy_logs() -> Settings {
    Settings {
        log_bytes: 32 << 10,
        full_run_bytes: 12 << 10,
        recent_run_bytes: 80 << 10,
        full_run_files: 24,
        file_bytes: 16 << 10,
        block_nodes: 64,
        block_bytes: 16 << 10,
        merge_interval: Duration::from_secs(1),
        light_merge_interval: Duration::from_secs(5),
        ..Settings::tiny()
    }
}

pub fn noise(tree: &Tree, bytes: usize) -> Vec<u8> {
    (0..bytes / 16).flat_map(|_| tree.dice().roll(0..u128::MAX).to_le_bytes()).collect()
}

/// Five batches a second, of which none may be refused. Returns the worst lag of the merges.
pub async fn keep_writing(tree: &Tree, pen: &mut Pen, seconds: usize) -> f64 {
    let mut worst = 0.0f64;
    for batch in 0..5 * seconds {
        let (pause, body) = (tokio::time::sleep(Duration::from_millis(200)), noise(tree, 3000));
        let mut payload = rootline_protocol::Payloads::default();
        payload.push(None, [rootline_protocol::Event { kind: "log", time: None, body: &body }]);
        let id = tree.model.lock().add(pen.stream, pen.tip, payload);
        pen.tip = Some(id);
        tree.append(&pen.via, id..id + 1).await.expect("no append is refused");
        if batch % 25 == 0 {
            worst = worst.max(tree.describe("query-0").await.unwrap().merge_lag_s);
        }
        pause.await;
    }
    worst
}
