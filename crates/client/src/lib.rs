//! A client for a Rootline cluster.
//!
//! ```no_run
//! use rootline_client::Client;
//! use rootline_client::protocol::{Event, PathQuery, Result};
//!
//! # async fn example() -> Result<()> {
//! let client = Client::new("http://127.0.0.1:7401,http://127.0.0.1:7402")?;
//! client.create_tree("campaign", None).await?;
//!
//! let writer = client.writer("campaign").await?;
//! let root = writer.append(None, Some("boot"), &[]).await?;
//! let crash = Event { kind: "crash", time: Some(12), body: b"assertion failed" };
//! let leaf = writer.append(Some(root), None, &[crash]).await?;
//! writer.close().await?;
//!
//! let path = client.path("campaign", leaf, &PathQuery::default()).await?;
//! assert_eq!(path.rows.ids, [root, leaf]);
//! # Ok(())
//! # }
//! ```
//!
//! Every error is the contract's [`protocol::Error`]. A failure to reach a node is `unavailable`.

mod across;
mod bugs;
mod client;
mod decoding;
mod held;
mod names;
mod options;
mod path;
mod retention;
mod sql;
mod streams;
mod transport;
mod writer;

pub use across::{Export, Follower};
pub use arrow_array;
pub use client::Client;
pub use held::DiskCache;
pub use names::NodeName;
pub use options::Options;
pub use path::{Path, RawPath, check_whole};
pub use rootline_protocol as protocol;
pub use sql::SqlAnswer;
pub use streams::{Appended, EncodedBatch};
pub use writer::{BlockingWriter, Writer, WriterOptions};
