//! The writer, against a mock that keeps one stream as the contract says.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use http::StatusCode;
use parking_lot::Mutex;
use rand::prelude::*;
use rootline_client::WriterOptions;
use rootline_client::protocol::{Batch, Code, Error, Event, Format, decode_batch, limits};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::mock::{Mock, Seen, eventually, refuse, saved};

const FIRST: u64 = 1 << 40;
const NEVER: Duration = Duration::MAX;

#[derive(Clone, Default)]
struct Stream(Arc<Mutex<Batch>>);

impl Stream {
    /// A node on which `append` decides whether and when to call [`Stream::save`].
    async fn serve<F>(&self, append: impl Fn(Stream, Seen) -> F + Clone + Send + Sync + 'static) -> Mock
    where
        F: Future<Output = Response> + Send + 'static,
    {
        let stream = self.clone();
        Mock::start(move |seen| {
            let (stream, append) = (stream.clone(), append.clone());
            async move {
                match seen.line.rsplit('/').next().unwrap() {
                    "streams" => saved(FIRST..FIRST),
                    "seal" => saved(FIRST..stream.end()),
                    _ => append(stream, seen).await,
                }
            }
        })
        .await
    }

    async fn serve_plainly(&self) -> Mock {
        self.serve(|stream, seen| async move { stream.save(&seen) }).await
    }

    fn end(&self) -> u64 {
        FIRST + self.0.lock().len() as u64
    }

    fn save(&self, seen: &Seen) -> Response {
        let (batch, mut kept) = (batch_in(seen), self.0.lock());
        let next_id = FIRST + kept.len() as u64;
        if batch.first_id > next_id {
            return refuse(Error { next_id: Some(next_id), ..Code::SequenceGap.error("early") });
        }
        if batch.first_id == next_id {
            kept.parents.extend(&batch.parents);
            kept.payloads.extend_from(&batch.payloads, 0..batch.len());
        }
        saved(batch.first_id..batch.end_id())
    }
}

fn batch_in(seen: &Seen) -> Batch {
    decode_batch(Format::from_content_type(&seen.headers), seen.body.clone()).unwrap()
}

fn appends(node: &Mock) -> Vec<Seen> {
    node.calls().into_iter().filter(|seen| seen.line.ends_with("/nodes")).collect()
}

fn log(body: &[u8]) -> [Event<'_>; 1] {
    [Event { kind: "log", time: None, body }]
}

#[tokio::test(flavor = "multi_thread")]
async fn everything_is_saved_once_through_refusals_lost_replies_and_reordering() {
    let stream = Stream::default();
    let node = stream
        .serve(|stream, seen| async move {
            let mut random = StdRng::seed_from_u64(seen.number as u64);
            sleep(Duration::from_millis(random.random_range(0..4))).await;
            let fate = random.random_range(0..10);
            let reply = (fate > 0).then(|| stream.save(&seen)).filter(|_| fate > 1);
            reply.unwrap_or_else(|| refuse(Error { retry_after_ms: Some(1), ..Error::unavailable("lost") }))
        })
        .await;
    let options = WriterOptions { batch_nodes: 200, buffer_bytes: 50_000, ..WriterOptions::default() };
    let writer = Arc::new(node.client().writer_with("t", options).await.unwrap());
    let lineages = (0..4).map(|lineage| {
        let (writer, stream) = (writer.clone(), stream.clone());
        tokio::spawn(async move {
            let (mut parent, mut appended) = (None, Vec::new());
            for step in 0..1500 {
                let key = format!("{lineage}/{step}");
                let id = writer.append(parent, Some(&key), &log(key.as_bytes())).await.unwrap();
                if step % 300 == 0 {
                    writer.wait_durable(id).await.unwrap();
                    assert!(id < stream.end(), "called durable before it was saved");
                }
                appended.push((id, parent.replace(id), key));
            }
            appended
        })
    });
    let appended = futures::future::try_join_all(lineages).await.unwrap().concat();
    assert_eq!(Arc::into_inner(writer).unwrap().close().await, Ok(FIRST + 6000));

    let saved = stream.0.lock();
    for (id, parent, key) in appended {
        let index = (id - FIRST) as usize;
        assert_eq!((saved.parents[index], saved.payloads.get(index).key()), (parent, Some(&*key)));
        assert!(saved.payloads.get(index).events().eq(log(key.as_bytes())));
    }
    let (calls, mut first_attempts) = (appends(&node), HashMap::new());
    for seen in &calls {
        assert_eq!(*first_attempts.entry(batch_in(seen).first_id).or_insert(&seen.body), &seen.body);
    }
    assert!(first_attempts.len() < calls.len(), "nothing was retried");
}

#[tokio::test]
async fn a_batch_leaves_when_it_is_full_or_someone_waits_for_it() {
    let stream = Stream::default();
    let node = stream.serve_plainly().await;
    let options = WriterOptions {
        batch_nodes: 3,
        batch_bytes: 1000,
        linger: NEVER,
        in_flight: 1,
        ..Default::default()
    };
    let writer = node.client().writer_with("t", options).await.unwrap();
    for bytes in [1, 1, 1, 600, 600, 2000, 1] {
        writer.append(None, None, &log(&vec![0; bytes])).await.unwrap();
    }
    eventually(async || writer.durable_end() == FIRST + 6).await;
    assert_eq!(stream.end(), FIRST + 6);
    writer.flush().await.unwrap();
    assert_eq!(appends(&node).iter().map(|seen| batch_in(seen).len()).collect::<Vec<_>>(), [3, 1, 1, 1, 1]);
}

#[tokio::test]
async fn a_batch_leaves_when_it_has_lingered_or_its_writer_is_dropped() {
    for linger in [Duration::from_millis(20), NEVER] {
        let stream = Stream::default();
        let client = stream.serve_plainly().await.client();
        let writer = client.writer_with("t", WriterOptions { linger, ..Default::default() }).await.unwrap();
        writer.append(None, None, &[]).await.unwrap();
        let _kept = (linger != NEVER).then_some(writer);
        eventually(async || stream.end() == FIRST + 1).await;
    }
}

#[tokio::test]
async fn batches_in_flight_and_memory_are_bounded() {
    let (stream, gate) = (Stream::default(), Arc::new(Semaphore::new(0)));
    let held = gate.clone();
    let node = stream
        .serve(move |stream, seen| held.clone().acquire_owned().map(move |_open| stream.save(&seen)))
        .await;
    let options = WriterOptions { batch_nodes: 1, in_flight: 4, buffer_bytes: 105_000, ..Default::default() };
    let (writer, body) = (node.client().writer_with("t", options).await.unwrap(), [0; 10_000]);
    for _ in 0..10 {
        writer.append(None, None, &log(&body)).await.unwrap();
    }
    eventually(async || appends(&node).len() >= 4).await;
    assert!(timeout(Duration::from_millis(200), writer.append(None, None, &log(&body))).await.is_err());
    assert_eq!((appends(&node).len(), writer.durable_end()), (4, FIRST));

    gate.add_permits(100);
    assert_eq!(
        writer.append(None, None, &log(&body)).await,
        Ok(FIRST + 10),
        "a cancelled append takes no id"
    );
    assert_eq!(writer.close().await, Ok(FIRST + 11));
}

#[tokio::test]
async fn a_refused_batch_fails_the_writer_and_sealing_tells_what_is_saved() {
    let refusal = || Error { parent: Some(5), ..Code::UnknownParent.error("no 5") };
    let node = Stream::default()
        .serve(move |stream, seen| async move {
            if batch_in(&seen).parents == [Some(5)] { refuse(refusal()) } else { stream.save(&seen) }
        })
        .await;
    let writer =
        node.client().writer_with("t", WriterOptions { batch_nodes: 1, ..Default::default() }).await.unwrap();
    let root = writer.append(None, None, &[]).await.unwrap();
    let orphan = writer.append(Some(5), None, &[]).await.unwrap();
    assert_eq!(writer.wait_durable(orphan).await, Err(refusal()));
    assert_eq!(writer.wait_durable(root).await, Ok(()));
    assert_eq!(writer.append(Some(root), None, &[]).await, Err(refusal()));
    assert_eq!(writer.flush().await, Err(refusal()));
    assert_eq!(writer.seal().await, Ok(orphan));
}

#[tokio::test]
async fn a_bad_node_is_refused_alone_and_the_largest_good_one_is_sent() {
    let writer = Stream::default().serve_plainly().await.client().writer("t").await.unwrap();
    let body = vec![0; limits::BODY_BYTES];
    let [large] = log(&body);
    let refusal =
        async |parent, events: &[Event<'_>]| writer.append(parent, None, events).await.unwrap_err().code;
    assert_eq!(refusal(None, &[Event { kind: &"k".repeat(256), ..large }]).await, Code::TooLarge);
    assert_eq!(refusal(None, &[large; 16]).await, Code::TooLarge);
    assert_eq!(refusal(Some(FIRST), &[]).await, Code::UnknownParent);
    assert_eq!(writer.wait_durable(FIRST).await.unwrap_err().code, Code::BadRequest);

    let mut largest = [large; 16];
    largest[0].body = &body[1024 + 32 + 16 * 20..];
    assert_eq!(writer.append(None, None, &largest).await, Ok(FIRST));
    assert_eq!(writer.close().await, Ok(FIRST + 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_are_cut_to_pass_a_proxys_limit_and_a_node_past_it_is_an_error() {
    let stream = Stream::default();
    let node = stream
        .serve(|stream, seen| async move {
            if seen.body.len() > 30_000 {
                StatusCode::PAYLOAD_TOO_LARGE.into_response()
            } else {
                stream.save(&seen)
            }
        })
        .await;
    let options = WriterOptions { batch_bytes: 200_000, buffer_bytes: 1_000_000, ..Default::default() };
    let (writer, mut parent) = (node.client().writer_with("t", options).await.unwrap(), None);
    let noise = |seed, bytes| Vec::<u8>::from_iter(StdRng::seed_from_u64(seed).random_iter().take(bytes));
    let body = |step: usize| noise(step as u64, step * 37 % 2000);
    for step in 0..5000 {
        parent = Some(writer.append(parent, None, &log(&body(step))).await.unwrap());
    }
    writer.flush().await.unwrap();
    let kept = stream.0.lock().clone();
    for step in 0..5000 {
        assert_eq!(kept.parents[step], step.checked_sub(1).map(|before| FIRST + before as u64));
        assert!(kept.payloads.get(step).events().eq(log(&body(step))));
    }
    let refused = appends(&node).iter().filter(|seen| seen.body.len() > 30_000).count();
    assert!((1..60).contains(&refused), "the limit was not learned: {refused} refusals");

    writer.append(None, None, &log(&noise(0, 30_000))).await.unwrap();
    assert_eq!(writer.close().await.unwrap_err().code, Code::TooLarge);
}

#[tokio::test]
async fn a_durability_future_lets_its_batch_fill_outlives_the_writer_and_gives_its_failure() {
    let node = Stream::default()
        .serve(|stream, seen| async move {
            if batch_in(&seen).first_id == FIRST {
                stream.save(&seen)
            } else {
                refuse(Code::Conflict.error("no"))
            }
        })
        .await;
    let options = WriterOptions { batch_nodes: 2, linger: NEVER, ..Default::default() };
    let writer = node.client().writer_with("t", options).await.unwrap();
    let mut futures = Vec::new();
    for _ in 0..3 {
        futures.push(tokio::spawn(writer.durable(writer.append(None, None, &[]).await.unwrap())));
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(writer.durable(FIRST + 3).await.unwrap_err().code, Code::BadRequest);
    drop(writer);
    let outcomes = futures::future::try_join_all(futures).await.unwrap();
    assert_eq!(outcomes, [Ok(FIRST), Ok(FIRST + 1), Err(Code::Conflict.error("no"))]);
}

#[tokio::test]
async fn batches_that_fail_together_on_a_narrow_link_go_one_by_one() {
    const ROOM: usize = 100;
    let (stream, link) = (Stream::default(), Arc::new(Semaphore::new(ROOM)));
    // The link carries two batches in time. With more on it, the node gives up on each after a while.
    let over_the_link = move |stream: Stream, seen: Seen| {
        let link = link.clone();
        async move {
            let _on_its_way = link.acquire().await.unwrap();
            sleep(Duration::from_secs(1)).await;
            if link.available_permits() >= ROOM - 2 {
                return stream.save(&seen);
            }
            sleep(Duration::from_secs(5)).await;
            refuse(Code::Unavailable.error("the body is too slow"))
        }
    };
    let client = stream.serve(over_the_link).await.client().with_deadline(Duration::from_secs(10));
    let options = WriterOptions { batch_nodes: 1, ..WriterOptions::default() };
    let writer = client.writer_with("t", options).await.unwrap();
    for _ in 0..8 {
        writer.append(None, None, &[]).await.unwrap();
    }
    assert_eq!(writer.close().await, Ok(FIRST + 8));
}

#[tokio::test]
async fn a_gap_before_acknowledged_nodes_ends_the_writer_only_if_a_query_proves_their_loss() {
    for is_lost in [false, true] {
        let node = Stream::default()
            .serve(move |stream, seen| async move {
                match seen.number {
                    _ if seen.line.contains("common-ancestor") && is_lost => {
                        refuse(Code::UnknownNode.error("none"))
                    }
                    _ if seen.line.contains("common-ancestor") => Response::default(),
                    number if number == 2 || number > 2 && is_lost => Stream::default().save(&seen),
                    _ => stream.save(&seen),
                }
            })
            .await;
        let writer = node.client().writer("t").await.unwrap();
        writer.durable(writer.append(None, None, &[]).await.unwrap()).await.unwrap();
        writer.append(Some(FIRST), None, &[]).await.unwrap();
        let error = writer.close().await.err().map(|error| (error.code, error.message.contains("has lost")));
        assert_eq!(error, is_lost.then_some((Code::Conflict, true)));
    }
}

#[test]
fn a_blocking_writer_with_a_full_buffer_leaves_a_paused_clock_alone() {
    let (cluster, stream) = (tokio::runtime::Runtime::new().unwrap(), Stream::default());
    let node = cluster.block_on(stream.serve(|stream, seen| async move {
        sleep(Duration::from_millis(2)).await;
        stream.save(&seen)
    }));
    let mut simulation = tokio::runtime::Builder::new_current_thread();
    simulation.enable_all().start_paused(true).build().unwrap().block_on(async {
        // A batch that was opened by this clock would linger for a day.
        sleep(Duration::from_secs(86_400)).await;
        let began = tokio::time::Instant::now();
        let options = WriterOptions { buffer_bytes: 10_000, ..WriterOptions::default() };
        let writer = node.client().blocking_writer_with("t", options).unwrap();
        for _ in 0..3 {
            sleep(Duration::from_millis(1)).await;
            // More than a task's budget.
            (0..300).for_each(|_| _ = writer.append(None, None, &log(&[0; 1000])).unwrap());
        }
        writer.flush().unwrap();
        let last = writer.append(None, None, &[]).unwrap();
        let is_sent = || cluster.block_on(eventually(async || stream.end() > last));
        std::thread::scope(|threads| threads.spawn(is_sent).join().unwrap());
        assert_eq!(writer.close(), Ok(FIRST + 901));
        assert_eq!(began.elapsed(), Duration::from_millis(3));
    });
}

#[test]
fn a_blocking_writer_needs_no_runtime_and_sends_what_it_holds_when_it_is_dropped() {
    let (cluster, stream) = (tokio::runtime::Runtime::new().unwrap(), Stream::default());
    let client = cluster.block_on(stream.serve_plainly()).client();
    let options = WriterOptions { linger: NEVER, ..WriterOptions::default() };
    let writer = client.blocking_writer_with("t", options).unwrap();
    writer.wait_durable(writer.append(None, None, &[]).unwrap()).unwrap();
    writer.append(None, None, &[]).unwrap();
    drop(writer);
    cluster.block_on(eventually(async || stream.end() == FIRST + 2));
    assert_eq!(client.blocking_writer("no such name").err().map(|error| error.code), Some(Code::BadRequest));
}
