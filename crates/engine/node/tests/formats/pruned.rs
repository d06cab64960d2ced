//! A tree of any format can be pruned. The bucket `v8-pruned` has format 8's tree after that, with findings and a policy.

use std::time::Duration;

use object_store::ObjectStoreExt;
use rootline_engine::{Node, VerifyOptions, back_up, recover, restore, verify};
use rootline_protocol::{Code, Keep, Policy, PruneRequest, Role, Rules, TreeState, Trees};
use tokio::time::sleep;

use crate::answers::check_answers;
use crate::cluster::Cluster;
use crate::model::{CRASH, Model, TREE};
use crate::since_v4::{self, UNTIL_SETTLED, V4, V5, V6, V7, V8, settings};
use crate::{v2, v3};

const BUCKET: &str = "v8-pruned";
const POLICY: Policy = Policy { after_s: 600, drop: true, keep: None };

async fn prune(cluster: &Cluster, kinds: &[&str]) -> Node {
    cluster.start_with(Role::Compact, settings()).await;
    let node = cluster.start_with(Role::Ingest, settings()).await;
    sleep(Duration::from_secs(10)).await;
    node.close_tree(TREE, None).await.unwrap();
    let keep = Keep { kinds: kinds.iter().map(|&kind| kind.to_owned()).collect(), ..Keep::default() };
    node.begin_pruning(TREE, None, &PruneRequest { keep, dry_run: false }).await.unwrap();
    sleep(UNTIL_SETTLED).await;
    assert!(node.pruning(TREE, None).await.unwrap().unwrap().result.is_some());
    node
}

async fn assert_pruned(cluster: &Cluster, node: &Node, whole: &Model, kinds: &[&str]) {
    let kept = whole.pruned_to(kinds);
    assert!(kept.nodes.len() < whole.nodes.len());
    check_answers(node, &kept).await;
    for id in whole.nodes.keys().filter(|id| !kept.nodes.contains_key(id)) {
        assert_eq!(node.common_ancestor(TREE, &[*id]).await.unwrap_err().code, Code::Removed);
    }
    let options = VerifyOptions { settings: settings(), ..VerifyOptions::default() };
    let found = verify(cluster.environment(), TREE, options).await.unwrap();
    assert_eq!(
        (found.nodes, found.problems, found.level_problems),
        (kept.nodes.len() as u64, vec![], vec![])
    );
    assert!(found.spans > 0);
}

async fn assert_is_pruned_and_restored(bucket: &str, whole: Model, kinds: &[&str]) {
    let cluster = Cluster::from_files(bucket).await;
    let old = cluster.start(Role::Query).await.incarnation(TREE).await.unwrap();
    let node = prune(&cluster, kinds).await;
    assert_pruned(&cluster, &node, &whole, kinds).await;
    for key in cluster.keys().await.iter().filter(|key| key.starts_with(&format!("trees/{old:016x}/"))) {
        assert!(!key.contains("/data/") && !key.contains("/pack"), "{key} is left");
    }
    back_up(cluster.environment(), cluster.environment().store, TREE).await.unwrap();
    node.drop_tree(TREE, None).await.unwrap();
    restore(cluster.environment(), cluster.environment().store, TREE).await.unwrap();
    sleep(UNTIL_SETTLED).await;
    assert_pruned(&cluster, &node, &whole, kinds).await;
}

macro_rules! test_pruning {
    ($($bucket:ident: $model:expr, $kinds:expr;)*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $bucket() {
            assert_is_pruned_and_restored(stringify!($bucket), $model, &$kinds).await;
        }
    )*};
}

test_pruning! {
    v1: Model::new(), ["fault"];
    v2: v2::model(), ["fault"];
    v3: v3::model(), ["fault", "edge0"];
    v4: since_v4::model(V4.streams), ["fault"];
    v5: since_v4::model(V5.streams), ["fault"];
    v6: since_v4::model(V6.streams), ["fault"];
    v7: since_v4::model(V7.streams), ["fault"];
    v8: since_v4::model(V8.streams), ["fault"];
}

/// Its last batch is three crashes, which the pruning has removed.
fn model_with_crashes() -> Model {
    let mut model = since_v4::model(V8.streams);
    model.add_crashes(V8.streams[0], &[Some(model.leaves()[0]); 3]);
    model
}

#[tokio::test(start_paused = true)]
async fn a_stored_pruned_tree_has_its_kept_paths_its_findings_and_its_policy() {
    let cluster = Cluster::from_files(BUCKET).await;
    let recovered = recover(cluster.environment(), TREE, false).await.unwrap();
    assert!(recovered.given_up.is_empty() && recovered.problems.is_empty(), "{recovered:?}");
    let node = cluster.start_with(Role::Query, settings()).await;
    assert_pruned(&cluster, &node, &model_with_crashes(), &["fault"]).await;

    assert_eq!(node.bugs(TREE, Default::default(), &Trees::All).await.unwrap().total, 3);
    let causes = node.causes(TREE, Rules::default().signature(CRASH), Default::default()).await.unwrap();
    assert_eq!((causes.total, causes.sampled), (3, 3));
    let found = node.describe_tree(TREE).await.unwrap();
    assert_eq!((found.state, found.policy, found.policy_held), (TreeState::Pruned, Some(POLICY), true));
    node.set_policy(TREE, None, Some(&POLICY)).await.unwrap();
    cluster.start_with(Role::Compact, settings()).await;
    sleep(Duration::from_secs(POLICY.after_s) + UNTIL_SETTLED).await;
    assert!(node.describe_tree(TREE).await.unwrap().policy_due);
    sleep(Duration::from_secs(POLICY.after_s)).await;
    assert_eq!(node.list_trees().await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
#[ignore = "writes a bucket, which only its own format may do"]
async fn write_the_bucket() {
    let cluster = Cluster::from_files("v8").await;
    for key in cluster.keys().await.into_iter().filter(|key| key.contains("backups/")) {
        cluster.environment().store.delete(&key.into()).await.unwrap();
    }
    let node = cluster.start_with(Role::Ingest, settings()).await;
    node.append(TREE, model_with_crashes().batches.pop().unwrap()).await.unwrap();
    let cluster = cluster.after_a_crash().await;
    prune(&cluster, &["fault"]).await.set_policy(TREE, None, Some(&POLICY)).await.unwrap();
    sleep(UNTIL_SETTLED).await;
    cluster.write_files(BUCKET).await;
}
