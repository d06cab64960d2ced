//! Times cold paths and commits. Add it to the stories in `crates/sim/tests`, and run it with `--ignored`.

#[test]
#[ignore]
fn measure_tails() {
    for stalls in [0.0, 0.02] {
        let times = Mutex::new([Vec::new(), Vec::new()]);
        let times = &times;
        stories(0..6, |world| async move {
            let (tree, mut pen) = built_trunk(&world, Settings::tiny()).await;
            world.store.faults.lock().latency_ms = 1;
            world.store.faults.lock().is_like_s3 = true;
            world.store.faults.lock().rates = vec![(rootline_sim::world::Mishap::SlowRequest, stalls)];
            for _ in 0..100 {
                tree.cluster.restart("query-0").await;
                let began = Instant::now();
                persist(|| tree.path("query-0", pen.leaf())).await.unwrap();
                times.lock()[0].push(began.elapsed());
            }
            pen.via = "ingest-0".into();
            for _ in 0..300 {
                let noise = Vec::from_iter((0..10_000).map(|_| world.dice.roll(0..=u8::MAX)));
                let began = Instant::now();
                pen.tip = None;
                pen.write_alike(1, None, &noise).await;
                times.lock()[1].push(began.elapsed());
            }
        });
        for (what, times) in ["cold", "commit"].iter().zip(times.lock().iter_mut()) {
            times.sort();
            println!(
                "TAILS {stalls} {what} {:?}",
                [0.5, 0.9, 0.99].map(|q| times[(q * times.len() as f64) as usize])
            );
        }
    }
}
