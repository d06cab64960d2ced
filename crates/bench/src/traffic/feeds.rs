//! How the generators of one load learn of each other's acknowledgements.
//!
//! Each serves a feed over TCP, posts its address on the board, and follows all the others'. A feed only tells:
//! nothing is read from those who connect. A record is a stream's index and how many of its nodes are saved.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Error, Result, ensure};
use bytes::BufMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::streams::Streams;
use crate::args::Shard;
use crate::target::Target;

/// This generator's feed and those that it follows, which all end when this is dropped.
pub struct Feeds(JoinSet<Result<Infallible>>);

impl Feeds {
    pub async fn open(
        target: &Target,
        streams: &Arc<Streams>,
        segment: usize,
        shard: Shard,
    ) -> Result<Feeds> {
        let mut tasks = JoinSet::new();
        if shard.count > 1 {
            let note = |generator| format!("feed {segment} {generator}");
            let listener = TcpListener::bind((target.own_address().await?, 0)).await?;
            target.board.post(&note(shard.index), listener.local_addr()?.to_string().as_bytes()).await?;
            tasks.spawn(serve(listener, streams.clone(), shard));
            for other in (0..shard.count).filter(|&other| other != shard.index) {
                target.board.wait(&note(other), 1).await?;
                let address = target.board.read(&note(other)).await?.context("a generator's note is gone")?;
                let (address, streams) = (String::from_utf8(address)?, streams.clone());
                tasks.spawn(async move {
                    let followed = follow(&address, &streams).await;
                    followed.with_context(|| format!("cannot follow generator {other} at {address}"))
                });
            }
        }
        Ok(Feeds(tasks))
    }

    /// Returns if a feed breaks, after which this generator's batches could wait for ever.
    pub async fn failure(&mut self) -> Error {
        match self.0.join_next().await {
            Some(Ok(Err(broken))) => broken,
            Some(Err(panicked)) => panicked.into(),
            None => std::future::pending().await,
        }
    }
}

async fn serve(listener: TcpListener, streams: Arc<Streams>, shard: Shard) -> Result<Infallible> {
    let mut followers = JoinSet::new();
    loop {
        followers.spawn(tell(listener.accept().await?.0, streams.clone(), shard));
        while followers.try_join_next().is_some() {}
    }
}

async fn tell(mut follower: TcpStream, streams: Arc<Streams>, shard: Shard) -> Result<Infallible> {
    follower.set_nodelay(true)?;
    let own = (0..streams.count()).filter(|&stream| shard.writes(stream));
    let (mut told, mut saved): (Vec<_>, _) =
        (own.map(|stream| (stream, 0)).collect(), streams.saved.subscribe());
    loop {
        let mut records = Vec::new();
        for (stream, count) in &mut told {
            if std::mem::replace(count, streams.acknowledged(*stream)) < *count {
                records.put_u32(*stream as u32);
                records.put_u64(*count);
            }
        }
        follower.write_all(&records).await?;
        saved.changed().await?;
    }
}

async fn follow(address: &str, streams: &Streams) -> Result<Infallible> {
    let mut feed = BufReader::new(TcpStream::connect(address).await?);
    loop {
        let (stream, count) = (feed.read_u32().await? as usize, feed.read_u64().await?);
        ensure!(stream < streams.count(), "it is not a generator of this load");
        streams.acknowledge(stream, count);
    }
}
