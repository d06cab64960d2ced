//! The calls that end a campaign. Each names the tree's incarnation, so that a late request changes no later tree.

use http::Method;
use rootline_protocol::Result;
use serde::de::IgnoredAny;

use crate::Client;
use crate::client::on_tree;

impl Client {
    /// Ends the tree's appends for good. It keeps all that was acknowledged, and new nodes get `closed`.
    pub async fn close_tree(&self, tree: &str) -> Result<()> {
        let target = format!("/close?incarnation={}", self.incarnation(tree).await?);
        self.json::<IgnoredAny>(on_tree(Method::POST, tree, &target)?).await.map(drop)
    }
}
