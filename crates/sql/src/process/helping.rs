//! Takes a scan's steps on the parts that the node reads for another.

use std::sync::Arc;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::sql::messages::Request;
use rootline_protocol::sql::{Finding, Scan};

use super::parent::{Call, Parent};
use crate::{Error, Limits, steps_of};

/// Ends only with an error.
pub async fn help(
    parent: Arc<Parent>,
    scan: &Scan,
    mut parts: tokio::sync::mpsc::UnboundedReceiver<Call>,
    limits: Limits,
) -> Result<(), Error> {
    let steps = Arc::new(steps_of(parent.clone(), scan, limits).await?);
    let reduce = |part: Call| {
        let (steps, parent, call) = (steps.clone(), parent.clone(), part.number);
        let rows = |finding| match finding {
            Ok(Finding::Rows(found)) => found,
            _ => panic!("a part has only rows"),
        };
        let reduced = tokio::spawn(async move {
            let bytes = steps.take(part.findings().map(rows).boxed()).await;
            bytes
                .map(|bytes| parent.send(&Request::Reduced { call, bytes }))
                .map_err(|error| error.to_string())
        });
        async { reduced.await.map_err(|error| error.to_string())? }
    };
    let reduced =
        stream::poll_fn(|context| parts.poll_recv(context)).map(reduce).buffer_unordered(usize::MAX);
    reduced.try_for_each(|()| ready(Ok(()))).await.map_err(Error::Internal)
}
