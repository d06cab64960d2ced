//! Background work of any kind. A node hears of it (`nudger`) and keeps at it (`chores`). A `driver` then has a
//! `worker` claim and publish jobs, as far as the node's `load` allows. A `crew` shares a large one among the
//! nodes. What jobs leave behind is deleted (`garbage`, `collect`, `orphans`) through one `gate`.

mod chores;
pub mod collect;
mod crew;
mod driver;
pub mod full_store;
mod garbage;
mod gate;
mod load;
mod nudger;
mod orphans;
#[cfg(test)]
mod races;
mod standing;
#[cfg(test)]
mod tests;
mod worker;

pub use chores::{Chores, Requests};
pub use crew::{Crew, Round};
pub use driver::{Driver, Interrupted, Pause, Planner};
pub use gate::{Gate, note_manifest};
pub use load::Load;
pub use nudger::{Nudger, Outbox, is_light, nudge_from_outside};
pub use worker::{Loss, Root, Worker};
