//! A batch that a correct writer sends is never refused for good.

use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;

use crate::kit::*;

#[test]
fn a_batch_is_not_refused_when_its_owner_gives_up_the_one_before() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let old = Pen::start(&tree, 5).await.leaf();
        fall_silent(&cluster).await;
        cluster.restart("ingest-0").await;
        let mut pen = Pen::open(&tree, "ingest-0").await;

        // The first batch is queued, and its write fails while the second looks an old parent up.
        let writes = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Slot));
        let first = pen.attempt("ingest-0", 1);
        wait(5.0).await;
        let lookup = hold(&world, "ingest-0", |request| request.reads(Object::Data));
        let start = pen.number(1).start;
        pen.tip = Some(old);
        let ids = start..pen.number(1).end;
        let owner_gives_up = async {
            lookup.sprung().await;
            first.await.unwrap().unwrap_err();
            writes.release();
            lookup.release();
        };
        let (second, ()) = tokio::join!(biased; tree.append("ingest-0", ids.clone()), owner_gives_up);
        assert!(second.unwrap_err().is_retryable());

        pen.send(pen.stream..ids.end).await;
        assert_intact(&tree).await;
    });
}
