//! Background work of any kind: hearing of it (`nudger`), keeping at it (`chores`), claiming and
//! publishing it (`worker`) as far as its `load` allows, and deleting what it leaves behind (`garbage`, `collect`, `orphans`)
//! through one `gate`.

mod chores;
pub mod collect;
mod garbage;
mod gate;
mod load;
mod nudger;
mod orphans;
#[cfg(test)]
mod races;
#[cfg(test)]
mod tests;
mod worker;

pub use chores::Chores;
pub use garbage::Sightings;
pub use gate::note_manifest;
pub use load::Load;
pub use nudger::{Nudger, Outbox, nudge_from_outside};
pub use orphans::Search;
pub use worker::{Root, Worker};
