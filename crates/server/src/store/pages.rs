//! Checks a listing's pages, and asks again for a later one that fails or stalls.
//!
//! The engine repeats every other request. But it has no page's token, and could only begin again at the last key,
//! which may lie any number of pages of delete markers back.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::StatusCode;
use object_store::client::{HttpError, HttpErrorKind, HttpResponse};
use tokio::time::{Instant, sleep_until};

/// Their pauses add up to about the engine's deadline for a page.
const MOST_FAILURES: u32 = 9;
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// By the parameter of S3 and Google, or of Azure.
pub fn is_listing(query: &str) -> bool {
    query.split('&').any(|pair| pair == "list-type=2" || pair == "comp=list")
}

/// Any XML parses as a listing of nothing, and so would the page of a gateway that is down.
pub async fn unless_foreign(reply: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = reply.into_parts();
    let body = body.bytes().await?;
    let has = |root: &str| body.windows(root.len()).any(|at| at == root.as_bytes());
    if head.status.is_success() && !has("ListBucketResult") && !has("EnumerationResults") {
        let cause = "something in front of the object store has answered a listing";
        return Err(HttpError::new_boxed(HttpErrorKind::Interrupted, cause.into()));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

pub fn continues_a_listing(query: &str) -> bool {
    query.split('&').any(|pair| pair.starts_with("continuation-token=") || pair.starts_with("marker="))
}

/// The first reply that is whole and no passing failure, or else the last failure.
pub async fn fetch<F>(send: impl Fn() -> F) -> Result<HttpResponse, HttpError>
where
    F: Future<Output = Result<HttpResponse, HttpError>>,
{
    let attempt = || {
        let reply = send();
        async move {
            let (head, body) = reply.await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        }
    };
    let may_pass = |status: StatusCode| {
        status.is_server_error()
            || [StatusCode::TOO_MANY_REQUESTS, StatusCode::REQUEST_TIMEOUT].contains(&status)
    };
    let (mut attempts, mut next, mut failures) = (FuturesUnordered::new(), Instant::now() + LONGEST_PAUSE, 0);
    attempts.push(attempt());
    loop {
        tokio::select! {
            Some(reply) = attempts.next() => {
                if failures == MOST_FAILURES || reply.as_ref().is_ok_and(|reply| !may_pass(reply.status())) {
                    return reply;
                }
                next = Instant::now() + LONGEST_PAUSE.min(FIRST_PAUSE * (1 << failures));
                failures += 1;
            }
            () = sleep_until(next) => {
                attempts.push(attempt());
                next = Instant::now() + LONGEST_PAUSE;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use bytes::Bytes;

    use super::*;

    /// The last of the `statuses` repeats, and 0 stands for no reply.
    async fn outcome(statuses: &[u16]) -> (u16, usize) {
        let sent = Cell::new(0);
        let send = || async {
            match statuses[sent.replace(sent.get() + 1).min(statuses.len() - 1)] {
                0 => pending().await,
                status => Ok(hyper::Response::builder().status(status).body(Bytes::new().into()).unwrap()),
            }
        };
        (fetch(send).await.unwrap().status().as_u16(), sent.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_page_is_asked_for_again_while_that_may_help() {
        assert_eq!(outcome(&[200]).await, (200, 1));
        assert_eq!(outcome(&[503, 0, 429, 500, 200]).await, (200, 5));
        assert_eq!(outcome(&[403]).await, (403, 1));
        assert_eq!(outcome(&[503]).await, (503, 10));
    }
}
