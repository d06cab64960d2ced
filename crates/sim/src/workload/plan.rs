//! What a seed decides before it starts. Each seed leaves out some faults altogether, so that the
//! others get to show their rarer effects.

use std::time::Duration;

use rootline_engine::{RunSettings, Settings, TableSettings};

use super::faults::Incident;
use crate::world::{Dice, Mishap, NetworkFaults, StoreFaults};

#[derive(Clone, Debug)]
pub struct Plan {
    /// Ingest, query and compact.
    pub node_counts: [usize; 3],
    pub partitions: u16,
    pub writers: usize,
    pub readers: usize,
    pub has_operator: bool,
    pub has_triager: bool,
    pub has_ending: bool,
    /// Its only losses are single keys of logs, which must cost nothing.
    pub loses_only_copies: bool,
    pub length: Duration,
    /// The longest rest between a client's actions.
    pub think_ms: u64,
    pub batch_nodes: u64,
    /// How often a node has a large event, if any does.
    pub large_event_rate: Option<f64>,
    pub store: StoreFaults,
    pub network: NetworkFaults,
    /// The bytes a second of every node's link, between incidents.
    pub link: Option<u64>,
    pub incidents: Vec<Incident>,
    pub incident_gap_ms: u64,
}

impl Plan {
    pub fn draw(dice: &Dice, has_large_events: bool) -> Self {
        use Mishap::{Clash, CorruptRead, Error, LandsLate, LostReply, SlowReply, SlowRequest, Throttle};
        let rate = || dice.maybe(0.4, || dice.skewed(100) as f64 / 1000.0);
        let mishaps = [Error, Throttle, Clash, LostReply, LandsLate, SlowRequest, SlowReply, CorruptRead];
        let length_ms = dice.roll(3000..18_000);
        Plan {
            node_counts: [dice.roll(1..=3), dice.roll(1..=2), dice.roll(1..=3)],
            partitions: dice.roll(1..=3),
            writers: dice.roll(1..=4),
            readers: dice.roll(1..=3),
            has_operator: dice.chance(0.3),
            has_triager: false,
            has_ending: false,
            loses_only_copies: false,
            length: Duration::from_millis(length_ms),
            think_ms: length_ms / dice.roll(1..6),
            batch_nodes: dice.pick(&[2, 4, 8, 24]),
            large_event_rate: has_large_events.then(|| dice.pick(&[0.02, 0.1, 0.5])),
            store: StoreFaults {
                latency_ms: dice.pick(&[2, 30, 150]),
                rates: mishaps.into_iter().filter_map(|mishap| Some((mishap, rate()?))).collect(),
                outage: false,
                is_like_s3: false,
                short_pages: dice.maybe(0.3, || dice.roll(2..12)),
                slow_keys: None,
                slow_callers: Default::default(),
            },
            network: NetworkFaults {
                latency_ms: dice.pick(&[1, 20]),
                loss_rate: rate().unwrap_or(0.0),
                stall_rate: rate().unwrap_or(0.0),
            },
            link: dice.maybe(0.2, || 20_000 * dice.skewed(100)),
            incidents: Incident::ALL.into_iter().filter(|_| dice.chance(0.5)).collect(),
            incident_gap_ms: dice.pick(&[3000, 10_000]),
        }
    }
}

pub fn random_settings(dice: &Dice) -> Settings {
    let tiny = Settings::tiny().table;
    let ms = |choices: &[u64]| Duration::from_millis(dice.pick(choices));
    // The draw of a setting that is gone, so that every seed keeps its workload.
    let after_a_draw = |choices: usize| (dice.roll(0..choices), dice).1;
    Settings {
        // At the least, one query at a time has memory.
        memory_bytes: dice.pick(&[1 << 20, 8 << 20, 64 << 20]),
        most_cache_bytes: dice.pick(&[0, 20_000, 20_000, u64::MAX, u64::MAX, u64::MAX]),
        bank_streams: dice.pick(&[2, 16, Settings::for_memory(0).bank_streams]),
        block_nodes: dice.pick(&[2, 2, 3, 4, 8, 64]),
        block_bytes: dice.pick(&[200, 1024, 8192]),
        block_topology_bytes: dice.pick(&[64, 256, 4096]),
        page_rows: dice.pick(&[4, 16, 64]),
        file_bytes: dice.pick(&[1024, 4096, 65_536]),
        slot_bytes: dice.pick(&[1, 2048, 65_536]),
        gap_wait: ms(&[50, 2000]),
        idle_after: ms(&[300, 3000, 120_000]),
        merge_interval: ms(&[300, 1000, 2000]),
        merge_fan_in: dice.pick(&[2, 3, 4]),
        smallest_tier_bytes: dice.pick(&[512, 4096]),
        backlog_slots: dice.pick(&[8, 2048, 2048]),
        collection_grace: ms(&[0, 0, 0, 3000]),
        manifest_refresh: ms(&[300, 1000, 60_000]),
        housekeeping_interval: ms(&[500, 1000, 1000]),
        stored_levels: after_a_draw(4).pick(&[
            [0, 1, 2, 3],
            [1, 2, 3, 4],
            [1, 3, 4, 6],
            [2, 4, 6, 7],
            [8, 10, 14, 17],
        ]),
        window_interval: ms(&[50, 500, 3500]),
        table: after_a_draw(4).pick(&[
            TableSettings { file_rows: 2, ..tiny },
            TableSettings { merge_bytes: 2048, ..tiny },
            tiny,
            Settings::for_memory(0).table,
        ]),
        lookups_in_flight: dice.pick(&[2, 256, 256]),
        store_deadline: ms(&[1000, 7000]),
        log_bytes: dice.pick(&[1024, 4096, 65_536]),
        full_run_bytes: dice.pick(&[500, 3000, 1 << 30]),
        recent_run_bytes: dice.pick(&[0, 4096]),
        runs: RunSettings {
            window_bytes: after_a_draw(3).pick(&[2048, 16 << 10]),
            fan_in: dice.pick(&[2, 3]),
            merge_bytes: dice.pick(&[2048, 8 << 10, 1 << 20]),
            ..Settings::tiny().runs
        },
        ..Settings::tiny()
    }
}
