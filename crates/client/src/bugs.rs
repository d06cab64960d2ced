//! A tree's bugs, and the marks and rules of its project.

use http::Method;
use rootline_protocol::{Bugs, BugsQuery, Mark, MarkQuery, Project, Result, Rule, RuleList, Signature};
use rootline_protocol::{Causes, CausesQuery};

use crate::Client;
use crate::client::on_tree;

impl Client {
    /// The tree's crashes, grouped by their signatures.
    pub async fn bugs(&self, tree: &str, query: &BugsQuery) -> Result<Bugs> {
        self.json(on_tree(Method::GET, tree, "/bugs")?.with_query(&query.to_query_string())).await
    }

    /// The combinations of earlier faults that predict a bug.
    pub async fn causes(&self, tree: &str, signature: Signature, query: &CausesQuery) -> Result<Causes> {
        let request = on_tree(Method::GET, tree, &format!("/bugs/{signature}/causes"))?;
        self.json(request.with_query(&query.to_query_string())).await
    }

    /// Gives a bug a status and a link, in all the trees of this one's project.
    pub async fn mark(&self, tree: &str, signature: Signature, query: &MarkQuery) -> Result<Mark> {
        let mut request = on_tree(Method::PUT, tree, &format!("/bugs/{signature}/mark"))?;
        request.is_query = true;
        self.json(request.with_query(&query.to_query_string())).await
    }

    pub async fn project(&self, tree: &str) -> Result<Project> {
        self.json(on_tree(Method::GET, tree, "/project")?).await
    }

    /// Replaces the rules of the tree's project. A bug whose text they change gets another signature.
    pub async fn set_rules(&self, tree: &str, rules: Vec<Rule>) -> Result<()> {
        let mut request = on_tree(Method::PUT, tree, "/project/rules")?;
        request.body = serde_json::to_vec(&RuleList { rules }).expect("rules are plain data").into();
        self.json::<RuleList>(request).await.map(drop)
    }
}
