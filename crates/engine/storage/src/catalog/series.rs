//! Ends all of a tree's streams at once, so that ids which the tree has lost are not given out again.
//!
//! Suppose that a stream had saved its ids up to 9, and that the tree is put back to when it had reached 5. If it stayed
//! open, a job that finds it by its name would save other nodes as 6 to 9. Anyone who holds the old 7 would then mean the new one.
//!
//! So the descriptor names a **series**, and each stream belongs to the series in which it was opened. A restore or a
//! recovery draws a new series. An owner treats the streams of any other as sealed.

use rootline_protocol::{Result, copies_target};

use super::Tree;
use crate::format::descriptor::{Banks, Descriptor};
use crate::format::life::Appends;

/// A tree's records of copies keep theirs. Their ids only count the turns of imports, which must go on, and nobody holds one.
pub fn has_streams_to_end(name: &str, descriptor: &Descriptor) -> bool {
    descriptor.life.appends != Appends::Closed && copies_target(name).is_none()
}

impl Tree {
    /// Begins a new series, unless another has begun since the `ended` one. An owner learns of it at the latest when it next
    /// takes a partition over.
    pub async fn end_series(&self, ended: u64) -> Result<()> {
        let next = self.storage.runtime.random();
        let end = |descriptor: &mut Descriptor| {
            if descriptor.series == ended && has_streams_to_end(&self.name, descriptor) {
                descriptor.end_streams(next, &Banks::default());
            }
            Ok(())
        };
        self.change_despite_races(&end).await
    }
}
