//! A link of limited rate and some delay between the queriers and the query nodes. It needs no privileges.
//!
//! Each node gets a port of this process, whose connections are passed on to it. They take turns at the link in
//! slices, so busy ones get equal shares, as TCP gives them. A connection is read only as fast as its slices leave,
//! so the node's socket fills and blocks. Packet headers, loss and TCP's slow start are not modelled.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// The link's time that a slice takes, unless that would make it very small or large.
const SLICE: Duration = Duration::from_micros(250);
/// A connection books the link this far ahead, so that a late timer does not leave it idle.
const AHEAD: Duration = Duration::from_millis(4);
/// Left to itself, the kernel would take megabytes from a node before they have crossed the link.
const RECEIVE_BUFFER_BYTES: u32 = 128 << 10;

pub struct Link {
    to_nodes: Direction,
    pub from_nodes: Direction,
}

pub struct Direction {
    pub bytes_per_s: f64,
    delay: Duration,
    booked_until: Mutex<Instant>,
    carried: AtomicU64,
}

impl Link {
    pub fn new(bits_per_s: u64, round_trip: Duration) -> Arc<Link> {
        let direction = || Direction {
            bytes_per_s: bits_per_s as f64 / 8.0,
            delay: round_trip / 2,
            booked_until: Instant::now().into(),
            carried: 0.into(),
        };
        Arc::new(Link { to_nodes: direction(), from_nodes: direction() })
    }

    /// A URL that leads to this one over the link.
    pub async fn to(self: &Arc<Self>, url: &str) -> Result<String> {
        let url = reqwest::Url::parse(url)?;
        ensure!(url.scheme() == "http", "--link-rate needs nodes without TLS, and {url} has it");
        let node = *url.socket_addrs(|| None)?.first().with_context(|| format!("{url} has no address"))?;
        let (listener, link) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, self.clone());
        let near_end = format!("http://{}", listener.local_addr()?);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(link.clone().connect(client, node));
            }
        });
        Ok(near_end)
    }

    async fn connect(self: Arc<Self>, mut client: TcpStream, node: SocketAddr) -> io::Result<()> {
        // The handshake.
        until(Instant::now() + self.to_nodes.delay + self.from_nodes.delay).await;
        let socket = if node.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let mut node = socket.connect(node).await?;
        client.set_nodelay(true).and(node.set_nodelay(true))?;
        let ((from_client, to_client), (from_node, to_node)) = (client.split(), node.split());
        tokio::try_join!(
            self.to_nodes.carry(from_client, to_node),
            self.from_nodes.carry(from_node, to_client)
        )
        .map(drop)
    }
}

impl Direction {
    pub fn carried_bytes(&self) -> u64 {
        self.carried.load(Relaxed)
    }

    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let slice_bytes = (self.bytes_per_s * SLICE.as_secs_f64()).clamp(1500.0, 256e3) as usize;
        // Just what keeps the link full. So a client that stops reading soon stops its node.
        let window_bytes = self.bytes_per_s * (self.delay + AHEAD).as_secs_f64();
        let (wire, mut on_their_way) = mpsc::channel(window_bytes as usize / slice_bytes + 1);
        let send = async move {
            loop {
                let mut slice = Vec::with_capacity(slice_bytes);
                if from.read_buf(&mut slice).await? == 0 {
                    return Ok(());
                }
                let left = self.book(slice.len());
                wire.send((left + self.delay, slice)).await.map_err(io::Error::other)?;
                until(left - AHEAD).await;
                // Or whoever wakes first would book all that is free.
                tokio::task::yield_now().await;
            }
        };
        let deliver = async {
            while let Some((arrival, slice)) = on_their_way.recv().await {
                until(arrival).await;
                to.write_all(&slice).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(send, deliver).map(drop)
    }

    /// When these bytes will have left.
    fn book(&self, bytes: usize) -> Instant {
        self.carried.fetch_add(bytes as u64, Relaxed);
        let mut booked = self.booked_until.lock();
        *booked = Instant::now().max(*booked) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        *booked
    }
}

/// A timer would round even a moment that has passed up to the next millisecond.
async fn until(moment: Instant) {
    if moment > Instant::now() {
        sleep_until(moment).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// The milliseconds until so many bytes have crossed, and until their sender was rid of them.
    async fn cross(link: &Link, bytes: usize) -> (u128, u128) {
        let ((mut sender, from), (to, mut receiver)) = (io::duplex(10_000), io::duplex(10_000));
        let (began, sent) = (Instant::now(), Vec::from_iter((0..bytes).map(|n| (n % 251) as u8)));
        let send = async {
            sender.write_all(&sent).await.and(sender.shutdown().await).unwrap();
            began.elapsed().as_millis()
        };
        let mut received = Vec::new();
        let (rid, carried, _) =
            tokio::join!(send, link.from_nodes.carry(from, to), receiver.read_to_end(&mut received));
        assert!(carried.is_ok() && received == sent);
        (began.elapsed().as_millis(), rid)
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_take_the_delay_and_their_share_of_the_rate_and_hold_their_sender_back() {
        let link = Link::new(80_000_000, Duration::from_millis(30));
        assert!((15..=16).contains(&cross(&link, 1).await.0));
        let (arrived, rid) = cross(&link, 1_000_000).await;
        assert!((115..=117).contains(&arrived) && rid > 90, "{arrived} {rid}");

        let both = join_all([1_000_000, 3_000_000].map(|bytes| cross(&link, bytes))).await;
        assert!((205..=225).contains(&both[0].0) && (415..=417).contains(&both[1].0), "{both:?}");
        assert_eq!(link.from_nodes.carried_bytes(), 5_000_001);
    }
}
