//! Stands on the way to one process, and does to each HTTP request what the faults in force say.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::links::{Active, Effect, Links};
use super::senders::Senders;

const BUFFER_BYTES: usize = 32 << 10;
/// A request whose sender may have left keeps its connection until its reply begins, or this long.
const SERVING_TIME: Duration = Duration::from_secs(10);

/// What is held up in silence, for every caller and in the middle of a message too.
#[derive(Clone, Copy, PartialEq)]
pub enum Cut {
    Requests,
    Replies,
}

pub enum Sender {
    /// Only the process with this index uses the proxy.
    Known(usize),
    Any(Arc<Senders>),
}

pub struct Proxy {
    pub url: String,
    way: Arc<Way>,
    _serving: AbortOnDropHandle<()>,
}

struct Way {
    sender: Sender,
    receiver: usize,
    port: u16,
    links: Links,
    cut: watch::Sender<Option<Cut>>,
}

impl Proxy {
    /// Leads to the process with the index `receiver`, which listens on `port`.
    pub async fn start(sender: Sender, receiver: usize, port: u16, links: Links) -> anyhow::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let url = format!("http://{}", listener.local_addr()?);
        let way = Arc::new(Way { sender, receiver, port, links, cut: watch::Sender::default() });
        let serving = AbortOnDropHandle::new(tokio::spawn(serve(listener, way.clone())));
        Ok(Proxy { url, way, _serving: serving })
    }

    pub fn set_cut(&self, cut: Option<Cut>) {
        self.way.cut.send_replace(cut);
    }
}

async fn serve(listener: TcpListener, way: Arc<Way>) {
    let mut connections = JoinSet::new();
    loop {
        if let Ok((caller, _)) = listener.accept().await {
            connections.spawn(connect(caller, way.clone()));
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn connect(mut caller: TcpStream, way: Arc<Way>) -> io::Result<()> {
    let mut receiver = TcpStream::connect((Ipv4Addr::LOCALHOST, way.port)).await?;
    caller.set_nodelay(true)?;
    receiver.set_nodelay(true)?;
    let ports = (caller.peer_addr()?.port(), caller.local_addr()?.port());
    let ((requests, to_caller), (replies, to_receiver)) = (caller.split(), receiver.split());
    let connection = Connection {
        way: &way,
        ports,
        opened: tokio::time::Instant::now(),
        sender: OnceCell::new(),
        to_caller: to_caller.into(),
        on_reply: Mutex::default(),
    };
    tokio::try_join!(connection.pass_requests(requests, to_receiver), connection.pass_replies(replies))
        .map(drop)
}

struct Connection<'a> {
    way: &'a Way,
    ports: (u16, u16),
    opened: tokio::time::Instant,
    sender: OnceCell<Option<usize>>,
    to_caller: tokio::sync::Mutex<WriteHalf<'a>>,
    /// The rule that strikes the next reply. HTTP/1.1 clients send no request before the last one's reply.
    on_reply: Mutex<Option<Active>>,
}

impl Connection<'_> {
    async fn pass_requests(&self, from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut from = BufReader::with_capacity(BUFFER_BYTES, from);
        while let Some(head) = Head::read(&mut from).await? {
            let active = self.rule_for(&head).await;
            let mut request = (&head.bytes[..]).chain((&mut from).take(head.body_bytes));
            let Some(active) = active else {
                self.pass_on(&mut request, &mut to).await?;
                continue;
            };
            let mut whole = Vec::new();
            request.read_to_end(&mut whole).await?;
            match active.rule.effect {
                Effect::Reset => return Err(io::ErrorKind::ConnectionReset.into()),
                Effect::Swallow => {}
                Effect::Page(status) => {
                    let page = if head.method == "HEAD" { "" } else { "<html></html>" };
                    let reply = format!("HTTP/1.1 {status} Gateway\r\ncontent-length: 13\r\n\r\n{page}");
                    self.to_caller.lock().await.write_all(reply.as_bytes()).await?;
                }
                Effect::Late(delay) => {
                    // On a connection of its own, since the receiver may close this one while it is idle.
                    let port = self.way.port;
                    let late = tokio::spawn(async move {
                        active.wait(delay).await;
                        deliver(port, &whole).await
                    });
                    let mut reply = late.await??;
                    tokio::io::copy(&mut reply, &mut *self.to_caller.lock().await).await?;
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                Effect::Twice(delay) => {
                    self.pass_on(&mut &whole[..], &mut to).await?;
                    let port = self.way.port;
                    tokio::spawn(async move {
                        active.wait(delay).await;
                        deliver(port, &whole).await
                    });
                }
                Effect::Mute | Effect::Broken | Effect::Stale(_) => {
                    *self.on_reply.lock() = Some(active);
                    self.pass_on(&mut &whole[..], &mut to).await?;
                }
            }
        }
        self.until_uncut(Cut::Requests).await;
        to.shutdown().await
    }

    async fn pass_replies(&self, mut from: ReadHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let length = from.read(&mut buffer).await?;
            self.until_uncut(Cut::Replies).await;
            if length == 0 {
                return self.to_caller.lock().await.shutdown().await;
            }
            let active = self.on_reply.lock().take();
            match active.as_ref().map(|active| (active, active.rule.effect)) {
                Some((_, Effect::Mute)) => {
                    return tokio::io::copy(&mut from, &mut tokio::io::sink()).await.map(drop);
                }
                Some((_, Effect::Broken)) => {
                    self.to_caller.lock().await.write_all(&buffer[..rand::random_range(0..length)]).await?;
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                Some((active, Effect::Stale(delay))) => active.wait(delay).await,
                _ => {}
            }
            self.to_caller.lock().await.write_all(&buffer[..length]).await?;
        }
    }

    async fn rule_for(&self, head: &Head) -> Option<Active> {
        let mut striking = self.way.links.striking(self.way.receiver, &head.method, &head.target);
        if striking.is_empty() {
            return None;
        }
        let sender = match &self.way.sender {
            Sender::Known(index) => *index,
            Sender::Any(senders) => (*self.sender.get_or_init(|| senders.of(self.ports, self.opened)).await)?,
        };
        striking.retain(|active| active.senders.contains(&sender));
        striking.into_iter().next()
    }

    async fn pass_on(&self, from: &mut (impl AsyncRead + Unpin), to: &mut WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        while from.read_buf(&mut buffer).await? > 0 {
            self.until_uncut(Cut::Requests).await;
            to.write_all(&buffer).await?;
            buffer.clear();
        }
        Ok(())
    }

    /// What is held up by a cut arrives once it ends, as TCP would have it.
    async fn until_uncut(&self, direction: Cut) {
        let _way_outlives_this =
            self.way.cut.subscribe().wait_for(|cut| *cut != Some(direction)).await.is_ok();
    }
}

/// Sends a request on a new connection, which the receiver closes after its reply. Returns once that has begun.
async fn deliver(port: u16, request: &[u8]) -> io::Result<TcpStream> {
    let mut receiver = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    let (first_line, rest) = request.split_at(request.iter().take_while(|&&byte| byte != b'\n').count() + 1);
    receiver.write_all(&[first_line, b"connection: close\r\n", rest].concat()).await?;
    timeout(SERVING_TIME, receiver.peek(&mut [0])).await??;
    Ok(receiver)
}

struct Head {
    bytes: Vec<u8>,
    method: String,
    target: String,
    body_bytes: u64,
}

impl Head {
    /// `None` at the connection's end.
    async fn read(from: &mut BufReader<ReadHalf<'_>>) -> io::Result<Option<Head>> {
        let mut bytes = Vec::new();
        while !bytes.ends_with(b"\r\n\r\n") {
            if from.read_until(b'\n', &mut bytes).await? == 0 {
                return Ok(None);
            }
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        request.parse(&bytes).map_err(io::Error::other)?;
        let header =
            |name: &str| request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        assert!(header("transfer-encoding").is_none(), "the proxy takes only requests of a known length");
        let length =
            header("content-length").and_then(|header| str::from_utf8(header.value).ok()?.parse().ok());
        let [method, target] = [request.method, request.path].map(|part| part.unwrap_or_default().to_owned());
        Ok(Some(Head { method, target, body_bytes: length.unwrap_or(0), bytes }))
    }
}

#[cfg(test)]
mod tests {
    use super::super::links::{Delay, Party, STORE, rule};
    use super::*;

    /// Sends one request under `effect`. Gives how often it had arrived before the healing, how often in the
    /// end, and whether the caller got the receiver's reply. It waits for what is `due`, and then for any more.
    async fn suffer(effect: Effect, due: (usize, usize, bool)) -> (usize, usize, bool) {
        const GIVE_UP: Duration = Duration::from_secs(120);
        const REPLY: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (port, arrivals) = (listener.local_addr().unwrap().port(), Arc::new(Mutex::new(0)));
        let counted = arrivals.clone();
        let _receiver = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let counted = counted.clone();
                tokio::spawn(async move {
                    let (from, mut to) = stream.split();
                    if let Ok(Some(_)) = Head::read(&mut BufReader::new(from)).await {
                        *counted.lock() += 1;
                        to.write_all(REPLY).await.ok();
                    }
                });
            }
        }));
        let (links, senders) = (Links::default(), Arc::new(Senders::default()));
        senders.set_pids(vec![0, std::process::id()]);
        let proxy = Proxy::start(Sender::Any(senders), STORE, port, links.clone()).await.unwrap();
        let fault = links.apply(&[rule(Party::Victims, Party::Store, effect)], &[1], 2);
        let mut caller = TcpStream::connect(proxy.url.trim_start_matches("http://")).await.unwrap();
        caller.write_all(b"PUT /a HTTP/1.1\r\n\r\n").await.unwrap();

        let (mut reply, patience) = (Vec::new(), Duration::from_secs(3));
        let count = async |due| {
            let arrived = async {
                while *arrivals.lock() < due {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            timeout(GIVE_UP, arrived).await.ok();
            tokio::time::sleep(patience).await;
            *arrivals.lock()
        };
        let before = count(due.0).await;
        drop(fault);
        let read = timeout(if due.2 { GIVE_UP } else { patience }, caller.read_to_end(&mut reply));
        let (after, _) = tokio::join!(count(due.1), read);
        (before, after, reply == REPLY)
    }

    #[tokio::test]
    async fn each_effect_does_what_it_says() {
        let held = Delay::UntilHealed;
        let cases = [
            (Effect::Swallow, (0, 0, false)),
            (Effect::Reset, (0, 0, false)),
            (Effect::Page(502), (0, 0, false)),
            (Effect::Late(held), (0, 1, true)),
            (Effect::Twice(held), (1, 2, true)),
            (Effect::Mute, (1, 1, false)),
            (Effect::Broken, (1, 1, false)),
            (Effect::Stale(held), (1, 1, true)),
        ];
        let check =
            async |(effect, outcome)| assert_eq!(suffer(effect, outcome).await, outcome, "{effect:?}");
        futures::future::join_all(cases.map(check)).await;
    }
}
