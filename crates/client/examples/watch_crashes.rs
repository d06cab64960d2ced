//! Lists the crashes of the tree `campaign`, and then follows it. docs/reference/rust-client.md quotes this.

use rootline_client::Client;
use rootline_client::protocol::{CountsQuery, EventFilter, GroupBy, Result, SearchQuery};

pub async fn watch(client: &Client) -> Result<()> {
    let filter = EventFilter::of_kinds(["crash"]);
    let query = CountsQuery { filter: filter.clone(), group_by: GroupBy::Body, ..Default::default() };
    for bug in client.counts("campaign", &query).await?.groups {
        println!("{:?}: {} crashes, the shortest at {}", bug.body, bug.count, bug.shallowest);
    }

    let mut crashes = client.follow("campaign", SearchQuery { filter, ..Default::default() }).await?;
    loop {
        println!("{:?}", crashes.next().await?.ids);
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    watch(&Client::new("http://127.0.0.1:7400")?).await
}
