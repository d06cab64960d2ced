//! A receipt names the tree, its stream's incarnation, and the ids that the reply says are saved.

use super::judge::Judge;
use super::promises::{Line, Promise};
use crate::history::{Call, Outcome, Reply};

impl Judge<'_> {
    pub fn receipt(&mut self, line: Line) {
        let (stream, ids) = match (&line.call, &line.outcome) {
            (Call::Open | Call::OpenNamed { .. }, &Outcome::Ok(Reply::Id(first))) => (first, first..first),
            (Call::Append(batch), Outcome::Ok(_)) => (batch.stream, batch.ids()),
            (&Call::Seal { stream }, &Outcome::Ok(Reply::Id(next_id))) => (stream, stream..next_id),
            _ => return,
        };
        let opening = self.tree.streams.get(&stream).and_then(|stream| stream.opened.op.receipt.as_ref());
        let incarnation = opening.and_then(|receipt| receipt.split(' ').nth(1)).unwrap_or_default();
        let due = format!("{} {incarnation} {} {}", line.tree, ids.start, ids.end);
        self.findings.require(Promise::Receipts, line.receipt.as_ref() == Some(&due), line, || {
            format!("got {:?}, not {due:?}", line.receipt)
        });
    }
}
