//! Background work of any kind: hearing of it (`nudger`), running it (`chores`), and deleting what it
//! leaves behind (`collect`).

mod chores;
pub mod collect;
mod nudger;

pub use chores::Chores;
pub use nudger::Nudger;
