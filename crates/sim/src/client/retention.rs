//! The checked calls that end a campaign. Each persists.

use rootline_protocol::TreeState;

use super::{Tree, persist};

impl Tree {
    /// Afterwards no node is in doubt, and the model fails any later acknowledgement of a new one.
    pub async fn close(&self) {
        self.model.lock().close_requested = true;
        let (name, cluster) = (self.name, &self.cluster);
        self.administer("close", |node| async move { node.close_tree(name, None).await })
            .await
            .expect("closing");
        let found = self.administer("describe", |node| async move { node.describe_tree(name).await }).await;
        let streams = self.model.lock().streams();
        for ids in streams {
            let seal = || async {
                self.seal(&cluster.any(), ids.start).await.map_err(|error| self.until_put_back(error))
            };
            persist(seal).await.expect("a seal");
        }
        let (found, saved) = (found.expect("a description"), self.model.lock().saved().len() as u64);
        assert_eq!(
            (found.state, found.nodes),
            (TreeState::Closed, saved),
            "what {name} had when it was closed"
        );
    }
}
