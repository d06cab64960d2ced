//! Reads nodes out of a record batch, whichever of Arrow's layouts its columns use.

use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayAccessor, ArrayRef, GenericListArray, GenericListViewArray};
use arrow_array::{OffsetSizeTrait, RecordBatch, downcast_dictionary_array, downcast_integer_array};
use arrow_schema::DataType;

use super::usual;
use crate::collector::{Collector, Side};
use crate::error::{bad_request, quoted};
use crate::payloads::is_text;
use crate::rules::{check_key_length, check_kind_length};
use crate::{Error, Result};

/// Gives a row's value, or `None` for a null.
type Column<'a, T> = Box<dyn Fn(usize) -> Option<T> + 'a>;
/// A row as it was sent.
pub(super) struct Node<'a> {
    pub id: Option<i128>,
    pub link: Option<i128>,
    /// If a reply has that column.
    pub parent: Option<Option<i128>>,
    pub key: Option<&'a [u8]>,
    pub events: Range<usize>,
}

pub(super) struct Event<'a> {
    pub kind: Option<&'a [u8]>,
    pub time: Option<i128>,
    pub body: Option<&'a [u8]>,
}

pub(super) fn collect(batch: &RecordBatch, nodes: &mut Collector) -> Result<()> {
    if nodes.side == Side::Reply
        && let Some(rows) = usual::rows_of(batch)
    {
        return nodes.add_rows(rows);
    }
    collect_any(batch, nodes)
}

pub(super) fn collect_any(batch: &RecordBatch, nodes: &mut Collector) -> Result<()> {
    let link_name = nodes.side.link_name();
    let ids = integers("id", batch.column_by_name("id"))?;
    let links = integers(link_name, batch.column_by_name(link_name))?;
    let parents = batch.column_by_name("parent").filter(|_| nodes.side == Side::Reply);
    let parents = parents.map(|parents| integers("parent", Some(parents))).transpose()?;
    let keys = binaries("key", batch.column_by_name("key"))?;
    let (event_ranges, items) = lists("events", batch.column_by_name("events"))?;
    let items = typed(items)
        .map(|items| items.as_struct_opt().ok_or_else(|| wrong_type("events[]", items, "a struct")))
        .transpose()?;
    let field = |name| items.and_then(|items| items.column_by_name(name));
    let kinds = binaries("events[].kind", field("kind"))?;
    let times = integers("events[].time", field("time"))?;
    let bodies = binaries("events[].body", field("body"))?;
    let node = |row| Node {
        id: ids(row),
        link: links(row),
        parent: parents.as_ref().map(|parents| parents(row)),
        key: keys(row),
        events: event_ranges(row).unwrap_or_default(),
    };
    let event = |item| {
        items?.is_valid(item).then(|| Event { kind: kinds(item), time: times(item), body: bodies(item) })
    };
    collect_with(batch.num_rows(), node, event, nodes)
}

pub(super) fn collect_with<'a>(
    rows: usize,
    node: impl Fn(usize) -> Node<'a>,
    event: impl Fn(usize) -> Option<Event<'a>>,
    nodes: &mut Collector,
) -> Result<()> {
    for Node { id, link, parent, key, events } in (0..rows).map(node) {
        for event in events.map(&event) {
            let Event { kind, time, body } = present(event).map_err(|error| nodes.in_event("", error))?;
            let kind = present(kind).and_then(|kind| check_kind_length(kind.len()).and_then(|()| text(kind)));
            let kind = kind.map_err(|error| nodes.in_event("kind", error))?;
            let time = time.map(narrow).transpose().map_err(|error| nodes.in_event("time", error))?;
            nodes.add_event(kind, time, present(body).map_err(|error| nodes.in_event("body", error))?)?;
        }
        let id = present(id).and_then(narrow).map_err(|error| nodes.in_node("id", error))?;
        let link =
            link.map(narrow).transpose().map_err(|error| nodes.in_node(nodes.side.link_name(), error))?;
        if let Some(parent) = parent {
            nodes.add_parent(parent.map(narrow).transpose().map_err(|error| nodes.in_node("parent", error))?);
        }
        let key = key.map(|key| check_key_length(key.len()).and_then(|()| text(key))).transpose();
        nodes.end_node(id, link, key.map_err(|error| nodes.in_node("key", error))?)?;
    }
    Ok(())
}

fn present<T>(value: Option<T>) -> Result<T> {
    value.ok_or_else(|| bad_request("must not be null"))
}

fn narrow<T: TryFrom<i128>>(number: i128) -> Result<T> {
    T::try_from(number).map_err(|_| bad_request(format!("{number} is out of range")))
}

#[inline]
fn text(bytes: &[u8]) -> Result<&[u8]> {
    if is_text(bytes) { Ok(bytes) } else { Err(bad_request("is not UTF-8")) }
}

/// A column of the type null reads like an absent one.
fn typed(array: Option<&ArrayRef>) -> Option<&dyn Array> {
    array.map(AsRef::as_ref).filter(|array| !array.data_type().is_null())
}

fn wrong_type(name: &str, array: &dyn Array, expected: &str) -> Error {
    let found = match array.data_type() {
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => "text or binary".to_owned(),
        other => quoted(&other.to_string()),
    };
    bad_request(format!("column {name} must be {expected}, not {found}"))
}

fn column<'a, A: ArrayAccessor<Item: Into<T>> + 'a, T>(array: A) -> Column<'a, T> {
    Box::new(move |row| array.is_valid(row).then(|| array.value(row).into()))
}

fn integers<'a>(name: &str, array: Option<&'a ArrayRef>) -> Result<Column<'a, i128>> {
    let Some(array) = typed(array) else { return Ok(Box::new(|_| None)) };
    downcast_integer_array!(array => Ok(column(array)), _ => Err(not_integers(name, array)))
}

fn not_integers(name: &str, array: &dyn Array) -> Error {
    let error = wrong_type(name, array, "an integer");
    match array.data_type().is_floating() {
        true => error.advise("floats round large numbers, so build it as integers (in pandas, dtype Int64)"),
        false => error,
    }
}

fn binaries<'a>(name: &str, array: Option<&'a ArrayRef>) -> Result<Column<'a, &'a [u8]>> {
    let Some(array) = typed(array) else { return Ok(Box::new(|_| None)) };
    downcast_dictionary_array!(
        array => {
            let values = binaries(name, Some(array.values()))?;
            Ok(Box::new(move |row| values(array.key(row)?)))
        }
        DataType::Binary => Ok(column(array.as_binary::<i32>())),
        DataType::LargeBinary => Ok(column(array.as_binary::<i64>())),
        DataType::BinaryView => Ok(column(array.as_binary_view())),
        _ => Err(wrong_type(name, array, "text or binary")),
    )
}

/// Each row's range of items, and the items.
type Lists<'a> = (Column<'a, Range<usize>>, Option<&'a ArrayRef>);

fn lists<'a>(name: &str, array: Option<&'a ArrayRef>) -> Result<Lists<'a>> {
    fn plain<O: OffsetSizeTrait>(lists: &GenericListArray<O>) -> Lists<'_> {
        let offset = |row: usize| lists.value_offsets()[row].as_usize();
        (Box::new(move |row| lists.is_valid(row).then(|| offset(row)..offset(row + 1))), Some(lists.values()))
    }
    fn view<O: OffsetSizeTrait>(lists: &GenericListViewArray<O>) -> Lists<'_> {
        let range = |row| {
            let start = lists.value_offset(row).as_usize();
            start..start + lists.value_size(row).as_usize()
        };
        (Box::new(move |row| lists.is_valid(row).then(|| range(row))), Some(lists.values()))
    }
    let Some(array) = typed(array) else { return Ok((Box::new(|_| None), None)) };
    match array.data_type() {
        DataType::List(_) => Ok(plain(array.as_list::<i32>())),
        DataType::LargeList(_) => Ok(plain(array.as_list::<i64>())),
        DataType::ListView(_) => Ok(view(array.as_list_view::<i32>())),
        DataType::LargeListView(_) => Ok(view(array.as_list_view::<i64>())),
        _ => Err(wrong_type(name, array, "a list")),
    }
}
