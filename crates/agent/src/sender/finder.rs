//! Looks up the keys of parents for the keeper.

use std::sync::{Arc, mpsc};

use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, Error, NodeId, Result};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::keeper::Message;
use crate::metrics::Metrics;

pub struct Lookup {
    pub keys: Vec<String>,
    /// The tree had it before. If it still does afterwards, the answer is not another tree's.
    pub incarnation: Incarnation,
}

/// Some keys, and the nodes that each names.
pub type Found = (Vec<String>, Result<Vec<Vec<NodeId>>>);

/// A look-up that is too large is halved, so only a single key fails so.
pub async fn find_parents(
    client: Client,
    tree: String,
    mut lookups: UnboundedReceiver<Lookup>,
    keeper: mpsc::Sender<Message>,
    metrics: Arc<Metrics>,
) {
    while let Some(Lookup { keys, incarnation }) = lookups.recv().await {
        let (mut unasked, mut parts) = (vec![keys], Vec::new());
        while let Some(mut keys) = unasked.pop() {
            let found = find(&client, &tree, incarnation, keys.clone()).await;
            found.as_ref().map_or_else(|error| metrics.note_failure(error), |_| metrics.note_success());
            if keys.len() > 1 && found.as_ref().is_err_and(|error| error.code == Code::TooLarge) {
                unasked.extend([keys.split_off(keys.len() / 2), keys]);
            } else {
                parts.push((keys, found));
            }
        }
        keeper.send(Message::Found(parts)).ok();
    }
}

async fn find(
    client: &Client,
    tree: &str,
    incarnation: Incarnation,
    keys: Vec<String>,
) -> Result<Vec<Vec<NodeId>>> {
    let found = client.find_keys(tree, keys).await;
    if !found.as_ref().is_err_and(Error::is_retryable) && client.incarnation(tree).await? != incarnation {
        return Err(Error::unavailable("the tree has been restored, pruned or replaced"));
    }
    found
}
