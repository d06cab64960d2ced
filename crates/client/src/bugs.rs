//! A tree's bugs, and the marks and rules of its project.

use http::Method;
use rootline_protocol::{Bugs, BugsQuery, Mark, MarkQuery, Project, Result, Rule, RuleList, Signature};
use rootline_protocol::{Causes, CausesQuery, Code, Meanings, ProjectRevision};

use crate::Client;
use crate::client::on_tree;

impl Client {
    /// The tree's crashes, grouped by their signatures.
    pub async fn bugs(&self, tree: &str, query: &BugsQuery) -> Result<Bugs> {
        self.json(on_tree(Method::GET, tree, "/bugs")?.with_query(&query.to_query_string())).await
    }

    /// The tree's kinds that are named like a crash, a pass or a fault.
    pub async fn meanings(&self, tree: &str) -> Result<Meanings> {
        self.json(on_tree(Method::GET, tree, "/kinds/meanings")?).await
    }

    /// The combinations of earlier faults that predict a bug.
    pub async fn causes(&self, tree: &str, signature: Signature, query: &CausesQuery) -> Result<Causes> {
        let request = on_tree(Method::GET, tree, &format!("/bugs/{signature}/causes"))?;
        self.json(request.with_query(&query.to_query_string())).await
    }

    /// Gives a bug a status and a link, in all the trees of this one's project. If someone else marks it at the same
    /// moment, one of the two gets `conflict`.
    pub async fn mark(&self, tree: &str, signature: Signature, query: &MarkQuery) -> Result<Mark> {
        let mut request = on_tree(Method::PUT, tree, &format!("/bugs/{signature}/mark"))?;
        request.is_query = true;
        self.json(request.with_query(&format!("{}&{}", query.to_query_string(), self.revision(tree).await?)))
            .await
    }

    pub async fn project(&self, tree: &str) -> Result<Project> {
        self.json(on_tree(Method::GET, tree, "/project")?).await
    }

    /// Replaces the rules of the tree's project. A bug whose text they change gets another signature.
    pub async fn set_rules(&self, tree: &str, rules: Vec<Rule>) -> Result<()> {
        self.put_rules(tree, &self.revision(tree).await?, rules).await
    }

    /// Changes the rules as they are now, and again if someone else's change comes first. Returns the result.
    pub async fn edit_rules(&self, tree: &str, edit: impl Fn(&mut Vec<Rule>)) -> Result<Vec<Rule>> {
        loop {
            let (seen, mut rules) = (self.revision(tree).await?, self.project(tree).await?.rules);
            edit(&mut rules);
            match self.put_rules(tree, &seen, rules.clone()).await {
                Err(error) if error.code == Code::Conflict => {}
                outcome => return outcome.map(|()| rules),
            }
        }
    }

    async fn put_rules(&self, tree: &str, seen: &str, rules: Vec<Rule>) -> Result<()> {
        let mut request = on_tree(Method::PUT, tree, "/project/rules")?.with_query(seen);
        request.body = serde_json::to_vec(&RuleList { rules }).expect("rules are plain data").into();
        self.json::<RuleList>(request).await.map(drop)
    }

    /// As a parameter. With it, a late or repeated request undoes nothing newer.
    async fn revision(&self, tree: &str) -> Result<String> {
        let ProjectRevision { revision } =
            self.json(on_tree(Method::GET, tree, "/project/revision")?).await?;
        Ok(format!("revision={revision}"))
    }
}
