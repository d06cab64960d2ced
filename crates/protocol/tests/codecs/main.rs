//! The codecs, through the public API.

mod across;
mod arrow_expansion;
mod arrow_input;
mod compact;
mod compact_batches;
mod fuzz;
mod http_parts;
mod json_input;
mod limits;
mod round_trips;
mod samples;
