//! The agent's backlog and errors, for Prometheus.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::http::header::CONTENT_TYPE;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rootline_client::Client;
use rootline_protocol::Error;

use crate::note;

#[derive(Default)]
pub struct Metrics {
    pub taken: Counter,
    pub repeats: Counter,
    pub saved: Counter,
    pub refused: Counter,
    pub lost: Counter,
    pub cluster_errors: Counter,
    pub disk_errors: Counter,
    pub backlog: Gauge,
    pub parked: Gauge,
    pub spool_bytes: Gauge,
    pub spool_full: Gauge,
    pub cluster_failing: Gauge,
    pub connections: Gauge,
    pub held_connections: Gauge,
    /// Refusals that no `wait` has reported. They decide the exit status.
    pub untold: Gauge,
}

impl Metrics {
    pub async fn serve(&self, address: SocketAddr) -> std::io::Result<()> {
        let mut registry = Registry::with_prefix("rootline_agent");
        for (name, help, counter) in [
            ("taken_nodes", "Nodes that were put into the spool", &self.taken),
            ("repeated_lines", "Lines that were skipped as repeats", &self.repeats),
            ("saved_nodes", "Nodes that the cluster has acknowledged", &self.saved),
            ("refused_lines", "Lines that went to refused.jsonl", &self.refused),
            ("lost_nodes", "Saved nodes that the tree no longer has", &self.lost),
            ("cluster_errors", "Failed requests", &self.cluster_errors),
            ("disk_errors", "Failed writes to the spool", &self.disk_errors),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("backlog_nodes", "Nodes that are taken and not saved", &self.backlog),
            ("waiting_nodes", "Those of the backlog that wait for a parent", &self.parked),
            ("spool_bytes", "The size of the spool's nodes", &self.spool_bytes),
            ("spool_full", "1 while the spool or its disk is full", &self.spool_full),
            (
                "cluster_failing",
                "1 from a failed request until the next that succeeds",
                &self.cluster_failing,
            ),
            ("connections", "Open connections", &self.connections),
            (
                "blocked_connections",
                "Those blocked for their waiting or refused lines",
                &self.held_connections,
            ),
            ("unreported_refusals", "Refusals that no wait has reported", &self.untold),
        ] {
            registry.register(name, help, gauge.clone());
        }
        let registry = Arc::new(registry);
        let page = async move || {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes all");
            ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
        };
        let listener = tokio::net::TcpListener::bind(address).await?;
        note(format_args!("metrics are at http://{}/metrics", listener.local_addr()?));
        let routes = axum::Router::new().route("/metrics", axum::routing::get(page));
        tokio::spawn(axum::serve(listener, routes).into_future());
        Ok(())
    }

    /// Counts the attempts that this client repeats by itself.
    pub fn watch(self: &Arc<Self>, client: Client) -> Client {
        let metrics = self.clone();
        client.on_retry(move |error, _| metrics.note_failure(error))
    }

    pub fn note_failure(&self, error: &Error) {
        self.cluster_errors.inc();
        if self.cluster_failing.set(1) == 0 {
            note(format_args!("warning: {}; the agent tries again", crate::printable(&error.message)));
        }
    }

    pub fn note_success(&self) {
        if self.cluster_failing.set(0) == 1 {
            note("the cluster answers again");
        }
    }
}
