//! The proxies of a local cluster: one before each node, and one on each node's way to each store.

use std::sync::Arc;

use rootline_local::{Front, Port};

use super::links::{Links, STORE};
use super::proxy::{Proxy, Sender};
use super::senders::Senders;
use super::stripes::Stripe;

pub struct Network {
    pub store_port: Port,
    pub(super) links: Links,
    pub(super) senders: Arc<Senders>,
    nodes: Vec<Ways>,
}

struct Ways {
    port: Port,
    to_node: Proxy,
    to_stores: Vec<Proxy>,
}

impl Network {
    pub async fn start(nodes: usize, stripes: &[Stripe]) -> anyhow::Result<Self> {
        let (store_port, links, senders) = (Port::any()?, Links::default(), Arc::<Senders>::default());
        let mut ways = Vec::new();
        for index in 1..=nodes {
            let port = Port::any()?;
            let to_node =
                Proxy::start(Sender::Any(senders.clone()), index, port.number, links.clone()).await?;
            let mut to_stores = Vec::new();
            for store in [&store_port].into_iter().chain(stripes.iter().map(|stripe| &stripe.port)) {
                to_stores.push(Proxy::start(Sender::Known(index), STORE, store.number, links.clone()).await?);
            }
            ways.push(Ways { port, to_node, to_stores });
        }
        Ok(Network { store_port, links, senders, nodes: ways })
    }

    pub fn fronts(&self) -> Vec<Front> {
        let front = |ways: &Ways| Front {
            url: ways.to_node.url.clone(),
            node_port: ways.port.number,
            store_endpoint: Vec::from_iter(ways.to_stores.iter().map(|proxy| &*proxy.url)).join(","),
        };
        self.nodes.iter().map(front).collect()
    }

    /// The proxy before the process with this index.
    pub(super) fn front(&self, index: usize) -> Option<&Proxy> {
        Some(&self.nodes.get(index.checked_sub(1)?)?.to_node)
    }
}
