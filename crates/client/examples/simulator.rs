use rootline_client::Client;
use rootline_client::protocol::{Event, EventFilter, PathQuery, Result};

/// Runs until the disk is full, and returns the faults that led there.
pub async fn simulate(url: &str) -> Result<Vec<String>> {
    let client = Client::new(url)?;
    client.create_tree("disk-in-rust", None).await?;
    let writer = client.blocking_writer("disk-in-rust")?;

    let (mut node, mut clock, mut used) = (writer.append(None, None, &[])?, 0, 0);
    while used <= 100 {
        clock += 1;
        let (kind, blocks) = if clock % 20 == 0 { ("fault", 30) } else { ("log", 1) };
        used += blocks;
        let body = format!("wrote {blocks} blocks");
        let event = Event { kind, time: Some(clock), body: body.as_bytes() };
        node = writer.append(Some(node), None, &[event])?;
    }
    let crash = Event { kind: "crash", time: Some(clock), body: b"disk full" };
    let leaf = writer.append(Some(node), None, &[crash])?;
    writer.close()?;

    let query = PathQuery { filter: EventFilter::of_kinds(["fault"]), ..PathQuery::default() };
    let rows = client.path("disk-in-rust", leaf, &query).await?.rows;
    let faults = rows.payloads.iter().flat_map(|payload| payload.events());
    Ok(faults.map(|fault| String::from_utf8_lossy(fault.body).into_owned()).collect())
}

#[tokio::main]
async fn main() -> Result<()> {
    println!("{:?}", simulate("http://127.0.0.1:7400").await?);
    Ok(())
}
