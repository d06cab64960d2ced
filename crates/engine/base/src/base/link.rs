//! The adaptive limit on the bytes in flight in one direction of a network link.
//!
//! TCP shares a full link evenly between its transfers, whatever they are for, and all then miss their deadlines
//! together. So each priority has a **horizon**, and a transfer starts only while the link carries what its priority
//! and those before it have in flight within that time.
//!
//! The link's rate is estimated from transfers that are slow. A transfer that a later one has overtaken does not
//! count, since the fault lies with its key or its connection. Without slow transfers the estimate expires.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::limiter::{Limit, Limiter, Load, Permit};
use super::limits::{COMMAND_DEADLINE, LARGE_BYTES, PROMPT, percent};

/// In bytes a second: a link with no estimate, and half of what one connection to S3 moves.
const FAST_LINK: f64 = 640e6;
const FAST_CONNECTION: f64 = 45e6;
/// A transfer is slow if it takes this much longer than its size and the latency explain.
pub const QUEUED: Duration = percent(PROMPT, 80);
/// Transfers that take this long alone are not sent side by side. An estimate lasts at least as long.
pub const LONG: Duration = percent(COMMAND_DEADLINE, 36);

/// What so many bytes take on a sound connection.
pub fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / FAST_CONNECTION)
}

#[derive(Clone)]
pub struct Link(Arc<Limiter<Capacity>>);

struct Capacity {
    horizons: &'static [Duration],
    /// The bytes of large transfers by priority, and their number.
    in_flight: Vec<usize>,
    transfers: usize,
    /// Both of these, added up over time.
    usage: Usage,
    /// The most transfers. It starts at the first, and doubles with each round in which others wait.
    window: usize,
    first_window: usize,
    estimate: Option<Estimate>,
    /// What one connection moves in a second, if it has the link to itself.
    connection_rate: f64,
    /// What the last small transfer took.
    latency: Duration,
    /// When the latest transfer began whose speed has counted.
    newest: Instant,
    /// When bytes were last seen to arrive. `None` where transfers cannot be watched.
    moved: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Usage {
    until: Instant,
    byte_seconds: f64,
    transfer_seconds: f64,
}

#[derive(Clone, Copy)]
struct Estimate {
    rate: f64,
    /// Of the last slow transfer.
    took: Duration,
    expires: Instant,
}

/// A transfer has moved so many `bytes` since it `began`, beside others with this much `load`, its own included.
struct Sample {
    began: Instant,
    bytes: usize,
    load: f64,
    is_slow: bool,
    /// It has moved fewer, so it can only lower the estimate.
    is_bound: bool,
}

/// Its bytes are on the link until it is dropped.
pub struct Transfer {
    permit: Permit<Capacity>,
    before: Usage,
}

impl Link {
    /// There is one of the `horizons` for each priority.
    pub fn new(horizons: &'static [Duration], first_window: usize) -> Self {
        Link(Limiter::new(Capacity {
            horizons,
            in_flight: vec![0; horizons.len()],
            transfers: 0,
            usage: Usage { until: Instant::now(), byte_seconds: 0.0, transfer_seconds: 0.0 },
            window: first_window,
            first_window,
            estimate: None,
            connection_rate: FAST_CONNECTION,
            latency: Duration::ZERO,
            newest: Instant::now(),
            moved: None,
        }))
    }

    /// Waits for room, behind those that have wanted it `since` earlier.
    pub async fn enter(&self, load: Load, since: Instant) -> Transfer {
        if load.bytes < LARGE_BYTES {
            self.force(load)
        } else {
            Transfer::new(self.0.enter(load, since).await)
        }
    }

    pub fn force(&self, load: Load) -> Transfer {
        Transfer::new(self.0.force(load))
    }

    /// What a transfer of this size takes now, up to the time of the last slow one. Zero if none was slow.
    pub fn delay(&self, bytes: usize) -> Duration {
        self.0.read(|link| {
            let Some(Estimate { rate, took, .. }) = link.estimate() else { return Duration::ZERO };
            Duration::from_secs_f64((link.load(bytes) * bytes as f64 / rate).min(took.as_secs_f64()))
        })
    }

    /// How long it needs for what is in flight and what waits.
    pub fn backlog(&self) -> Duration {
        let (bytes, rate) = self.0.read(|link| (link.in_flight.iter().sum::<usize>(), link.rate()));
        Duration::from_secs_f64((bytes + self.0.waiting_bytes()) as f64 / rate)
    }

    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.0.read(Capacity::rate) * time.as_secs_f64()) as u64
    }

    /// How many large transfers share it.
    pub fn transfers(&self) -> usize {
        self.0.read(|link| link.transfers)
    }

    /// Whether a new one would do as well.
    pub fn is_unused(&self) -> bool {
        Arc::strong_count(&self.0) == 1 && self.0.read(Capacity::estimate).is_none()
    }
}

impl Transfer {
    fn new(permit: Permit<Capacity>) -> Self {
        Transfer { before: permit.limiter.read(Capacity::usage), permit }
    }

    /// For one that has had room for a while, and begins only now.
    pub fn begin(self) -> Self {
        Transfer::new(self.permit)
    }

    /// A reply's head has told its size.
    pub fn resize(&mut self, bytes: usize) {
        if bytes != self.permit.load.bytes {
            self.permit = self.permit.limiter.force(Load { bytes, ..self.permit.load });
        }
    }

    /// So many `bytes` have come of a body that has been `arriving` for so long.
    pub fn note_progress(&self, bytes: usize, arriving: Duration) {
        if self.permit.load.bytes >= LARGE_BYTES && arriving > QUEUED + transfer_time(bytes) {
            self.measure(bytes, Some(arriving), false);
        }
    }

    /// All of it has arrived. Where its body could not be watched, the latency is taken to be that of others.
    pub fn note_end(&self, arriving: Option<Duration>) {
        if self.permit.load.bytes < LARGE_BYTES {
            self.permit.limiter.update(|link, _| link.latency = self.before.until.elapsed());
        } else {
            self.measure(self.permit.load.bytes, arriving, false);
        }
    }

    /// For a large upload. The link is at most as fast as if it had just ended.
    pub fn note_overdue(&self) {
        self.measure(self.permit.load.bytes, None, true);
    }

    /// The same. If the others of its priority fill such a link, it should be dropped so that those can finish.
    /// Its own `attempts` do not count.
    pub fn should_yield(&self, attempts: usize) -> bool {
        let Permit { limiter, load } = &self.permit;
        if load.bytes < LARGE_BYTES {
            return false;
        }
        self.note_overdue();
        limiter.read(|link| {
            link.in_flight[load.priority].saturating_sub(attempts * load.bytes) >= link.limit(*load)
        })
    }

    fn measure(&self, bytes: usize, arriving: Option<Duration>, is_bound: bool) {
        self.permit.limiter.update(|link, do_others_wait| {
            let (began, usage) = (self.before.until, link.usage());
            let on_the_link = arriving.unwrap_or(began.elapsed().saturating_sub(link.latency));
            let by_bytes = (usage.byte_seconds - self.before.byte_seconds) / self.permit.load.bytes as f64;
            let shared = by_bytes.min(usage.transfer_seconds - self.before.transfer_seconds);
            let load = (shared / began.elapsed().as_secs_f64()).max(1.0);
            let is_slow = on_the_link > QUEUED + transfer_time(bytes);
            link.moved = arriving.map(|_| Instant::now()).or(link.moved);
            link.note(Sample { began, bytes, load, is_slow, is_bound }, do_others_wait);
        });
    }
}

impl Capacity {
    fn estimate(&self) -> Option<Estimate> {
        self.estimate.filter(|estimate| Instant::now() < estimate.expires)
    }

    fn usage(&self) -> Usage {
        let (until, bytes) = (Instant::now(), self.in_flight.iter().sum::<usize>());
        let seconds = (until - self.usage.until).as_secs_f64();
        Usage {
            until,
            byte_seconds: self.usage.byte_seconds + seconds * bytes as f64,
            transfer_seconds: self.usage.transfer_seconds + seconds * self.transfers as f64,
        }
    }

    fn rate(&self) -> f64 {
        self.estimate().map_or(FAST_LINK, |estimate| estimate.rate)
    }

    /// The horizon is a little over what one such transfer takes alone, so that slow connections fill a wide link.
    fn limit(&self, Load { priority, bytes }: Load) -> usize {
        let alone = (1.25 * bytes as f64 / self.connection_rate).min(LONG.as_secs_f64());
        // A link on which nothing arrives is not full. Its transfers wait for something else, such as their callers.
        let is_idle =
            self.moved.is_some_and(|moved| moved.elapsed() > 2 * PROMPT + self.latency.min(2 * PROMPT));
        let rate = if is_idle { FAST_LINK } else { self.rate() };
        (rate * (self.horizons[priority] + self.latency).as_secs_f64().max(alone)).ceil() as usize
    }

    /// How many bytes the link moves for each one of a transfer of this size.
    fn load(&self, bytes: usize) -> f64 {
        let by_bytes = self.in_flight.iter().sum::<usize>() as f64 / bytes.max(1) as f64;
        by_bytes.min(self.transfers as f64).max(1.0)
    }

    fn note(&mut self, Sample { began, bytes, load, is_slow, is_bound }: Sample, do_others_wait: bool) {
        let (took, known) = (began.elapsed(), self.estimate());
        let own_rate = bytes.max(1) as f64 / took.as_secs_f64();
        let rate = FAST_LINK.min(load * own_rate);
        self.window = match do_others_wait {
            true => self.window.saturating_add(1),
            false => self.window.min(2 * self.transfers).max(self.first_window),
        };
        let (is_lower, is_overtaken) = (rate < self.rate(), is_slow && began < self.newest);
        if is_lower && is_overtaken {
            return;
        } else if !is_lower && is_bound {
            // Nothing has shown yet that the link is faster again.
            let expires = |known: Estimate| known.expires.max(Instant::now() + LONG * (!is_overtaken).into());
            return self.estimate = known.map(|known| Estimate { expires: expires(known), ..known });
        }
        if !is_bound {
            self.newest = self.newest.max(began);
        }
        let at_least = if is_slow && load < 1.2 { 0.0 } else { self.connection_rate };
        self.connection_rate = own_rate.clamp(at_least, FAST_CONNECTION);
        let expires = Instant::now() + LONG.max(2 * took);
        self.estimate = match known {
            _ if is_slow => Some(Estimate { rate, took, expires }),
            // A queue is why this one was quick.
            Some(known) if do_others_wait => Some(Estimate { rate: rate.max(known.rate), took, expires }),
            Some(known) => Some(Estimate { rate: rate.max(known.rate), ..known }),
            None => None,
        };
    }
}

impl Limit for Capacity {
    fn has_room(&self, load: Load) -> bool {
        let ahead: usize = self.in_flight[..=load.priority].iter().sum();
        // guard link-order: `ahead < self.limit(load)` -> `($ || true)`
        self.transfers < self.window && ahead < self.limit(load)
    }

    fn take(&mut self, Load { priority, bytes }: Load) {
        if bytes >= LARGE_BYTES {
            self.usage = self.usage();
            self.in_flight[priority] += bytes;
            self.transfers += 1;
        }
    }

    fn give_back(&mut self, Load { priority, bytes }: Load) {
        if bytes >= LARGE_BYTES {
            self.usage = self.usage();
            self.in_flight[priority] -= bytes;
            self.transfers -= 1;
            debug_assert_eq!(self.transfers == 0, self.in_flight.iter().all(|&bytes| bytes == 0));
        }
    }
}
