//! `rootline close`

use anyhow::Result;
use rootline_client::Client;

use crate::output::print;

#[derive(clap::Args)]
pub struct CloseArgs {
    tree: String,
}

pub async fn close(client: Client, CloseArgs { tree }: CloseArgs) -> Result<()> {
    client.close_tree(&tree).await?;
    print(format!("Closed {tree}."))
}
