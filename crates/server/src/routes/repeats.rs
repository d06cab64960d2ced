//! A client that waits long sends its question again, in case a balancer gave the first to a node that is frozen.
//! The node that is working on it refuses, or it would slow the answer down.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use rootline_protocol::{Error, headers};

use super::refusal::Reply;

/// The numbers of the questions whose replies have not begun.
pub type Questions = Arc<Mutex<HashSet<u64>>>;

struct Asked(Questions, u64);

impl Drop for Asked {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

pub async fn refuse(State(questions): State<Questions>, request: Request, next: Next) -> Reply<Response> {
    let number = request.headers().get(headers::QUESTION).and_then(|value| value.to_str().ok()?.parse().ok());
    if number.is_some_and(|number| !questions.lock().insert(number)) {
        return Err(Error::overloaded("this node is working on that question already").into());
    }
    let _asked = number.map(|number| Asked(questions, number));
    Ok(next.run(request).await)
}
