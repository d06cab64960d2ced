//! Stands in front of one node, so that the way to it can be cut while its own calls go on.

use std::net::Ipv4Addr;

use rootline_local::{Front, Port};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

/// What is lost, in silence.
#[derive(Clone, Copy, PartialEq)]
pub enum Cut {
    Requests,
    Replies,
}

pub struct Proxy {
    pub front: Front,
    cut: watch::Sender<Option<Cut>>,
    _node_port: Port,
    _serving: AbortOnDropHandle<()>,
}

impl Proxy {
    pub async fn start() -> anyhow::Result<Self> {
        let (listener, node_port) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, Port::any()?);
        let front = Front { url: format!("http://{}", listener.local_addr()?), node_port: node_port.number };
        let (cut, cuts) = watch::channel(None);
        let serving = AbortOnDropHandle::new(tokio::spawn(serve(listener, node_port.number, cuts)));
        Ok(Proxy { front, cut, _node_port: node_port, _serving: serving })
    }

    pub fn set_cut(&self, cut: Option<Cut>) {
        self.cut.send_replace(cut);
    }
}

async fn serve(listener: TcpListener, node_port: u16, cuts: watch::Receiver<Option<Cut>>) {
    let mut connections = JoinSet::new();
    loop {
        if let Ok((caller, _)) = listener.accept().await {
            connections.spawn(connect(caller, node_port, cuts.clone()));
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn connect(
    mut caller: TcpStream,
    node_port: u16,
    cuts: watch::Receiver<Option<Cut>>,
) -> std::io::Result<()> {
    let mut node = TcpStream::connect((Ipv4Addr::LOCALHOST, node_port)).await?;
    caller.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let ((requests, to_caller), (replies, to_node)) = (caller.split(), node.split());
    tokio::try_join!(
        pass_on(requests, to_node, Cut::Requests, cuts.clone()),
        pass_on(replies, to_caller, Cut::Replies, cuts)
    )
    .map(drop)
}

/// What is held up by a cut arrives once it ends, as TCP would have it.
async fn pass_on(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    direction: Cut,
    mut cuts: watch::Receiver<Option<Cut>>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 32 << 10];
    loop {
        let length = from.read(&mut buffer).await?;
        cuts.wait_for(|cut| *cut != Some(direction)).await.map_err(std::io::Error::other)?;
        if length == 0 {
            return to.shutdown().await;
        }
        to.write_all(&buffer[..length]).await?;
    }
}
