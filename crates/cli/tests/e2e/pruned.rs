//! The Rust client and the command line never pass what a pruning has left for the whole.

use futures::TryStreamExt;
use rootline_client::Client;
use rootline_protocol::{Code, Leaves, PathQuery, PathsQuery, SearchQuery};

use crate::support::World;

#[tokio::test]
async fn every_short_list_is_marked_and_a_streams_name_is_removed() {
    let world = World::start().await;
    let (program, client) = (world.program(), Client::new(&world.http().url).unwrap());
    world.write("t.csv", "key,parent_key,kind,body\nroot,,log,boot\nok,root,pass,\nbad,root,crash,oops\n");
    program.ok(&["import", "t", "t.csv"]).await;
    client.open_named_stream("t", "job").await.unwrap();
    program.ok(&["close", "t"]).await;

    let union = async |leaves, from_depth| {
        client
            .paths("t", &PathsQuery { leaves, path: PathQuery { from_depth, ..PathQuery::default() } })
            .await
            .unwrap()
            .thinned
    };
    let marks = async || {
        let keys = vec!["bad".to_owned()];
        [
            union(Leaves::Keys(keys.clone()), None).await,
            union(Leaves::Keys(keys.clone()), Some(9)).await,
            client.matches_of_keys("t", keys).await.unwrap().thinned,
            client.follow("t", SearchQuery::default()).await.unwrap().next().await.unwrap().thinned,
            client.export("t").await.unwrap().parts().try_concat().await.unwrap()[0].thinned,
        ]
    };
    assert_eq!(marks().await, [false; 5]);
    program.ok(&["prune", "t", "--keep", "crash", "--yes"]).await;
    assert_eq!(marks().await, [true; 5]);
    assert!(!union(Leaves::Ids(vec![client.node("t", "bad").await.unwrap()]), None).await);

    assert!(client.node("t", "ok").await.unwrap_err().message.contains("pruned"));
    let gone = PathsQuery { leaves: Leaves::Keys(vec!["ok".into()]), path: PathQuery::default() };
    assert!(client.paths("t", &gone).await.unwrap_err().message.contains("pruned"));
    program.fails(&["path", "t", "ok"], 1, &["pruned"]).await;
    assert_eq!(client.open_named_stream("t", "job").await.unwrap_err().code, Code::Removed);
}
