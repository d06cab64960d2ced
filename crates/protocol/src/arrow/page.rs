//! A page of a search as an Arrow stream. The schema's metadata holds what JSON has beside the nodes.

use std::sync::Arc;

use arrow_schema::Schema;
use bytes::Bytes;

use super::frames::Frames;
use super::{END_MARKER, malformed, schema, write};
use crate::{Format, Result, SearchPage, reply};

const TAIL: &str = "rootline.page";

impl SearchPage {
    pub fn to_arrow(&self) -> Vec<u8> {
        let mut schema = Schema::clone(&schema::FOREST);
        schema.metadata.insert(TAIL.to_owned(), self.tail());
        let nodes = if self.rows.is_empty() { Vec::new() } else { write::write_part(&self.rows) };
        [&write::schema_message(&Arc::new(schema)), &nodes, END_MARKER].concat()
    }

    pub fn from_arrow(mut stream: Bytes) -> Result<SearchPage> {
        let rows = reply::decode(Format::Arrow, stream.clone())?;
        let no_page = || malformed("the stream is no page");
        let first = Frames::default().next(&mut stream)?.ok_or_else(no_page)?;
        let metadata = first.header()?.header_as_schema().and_then(|schema| schema.custom_metadata());
        let tail = metadata.iter().flatten().find(|entry| entry.key() == Some(TAIL));
        SearchPage::with_tail(rows, tail.and_then(|entry| entry.value()).ok_or_else(no_page)?.as_bytes())
    }
}
