//! Reads nodes out of a record batch, whichever of Arrow's layouts its columns use.

use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayAccessor, ArrayRef, GenericListArray, GenericListViewArray};
use arrow_array::{OffsetSizeTrait, RecordBatch, downcast_dictionary_array, downcast_integer_array};
use arrow_schema::DataType;

use crate::collector::{Collector, Side};
use crate::error::{bad_request, quoted};
use crate::rules::{check_key_length, check_kind_length};
use crate::{Error, Event, Result};

/// Gives a row's value, or `None` for a null.
type Column<'a, T> = Box<dyn Fn(usize) -> Option<T> + 'a>;

pub(super) fn collect(batch: &RecordBatch, nodes: &mut Collector) -> Result<()> {
    let link_name = nodes.side.link_name();
    let ids = integers("id", batch.column_by_name("id"))?;
    let links = integers(link_name, batch.column_by_name(link_name))?;
    let parents = batch.column_by_name("parent").filter(|_| nodes.side == Side::Reply);
    let parents = parents.map(|parents| integers("parent", Some(parents))).transpose()?;
    let keys = binaries("key", batch.column_by_name("key"))?;
    let (event_ranges, items) = lists("events", batch.column_by_name("events"))?;
    let events = Events::new(items)?;
    for row in 0..batch.num_rows() {
        for item in event_ranges(row).unwrap_or_default() {
            let event = events.get(item).map_err(|(field, error)| nodes.in_event(field, error))?;
            nodes.add_event(event)?;
        }
        let id = present(ids(row)).and_then(narrow).map_err(|error| nodes.in_node("id", error))?;
        let link = links(row).map(narrow).transpose().map_err(|error| nodes.in_node(link_name, error))?;
        if let Some(parents) = &parents {
            let parent = parents(row).map(narrow).transpose();
            nodes.add_parent(parent.map_err(|error| nodes.in_node("parent", error))?);
        }
        let key = keys(row).map(|key| check_key_length(key.len()).and_then(|()| text(key))).transpose();
        nodes.end_node(id, link, key.map_err(|error| nodes.in_node("key", error))?)?;
    }
    Ok(())
}

struct Events<'a> {
    /// `None` if the lists' items have the type null.
    items: Option<&'a arrow_array::StructArray>,
    kinds: Column<'a, &'a [u8]>,
    times: Column<'a, i128>,
    bodies: Column<'a, &'a [u8]>,
}

impl<'a> Events<'a> {
    fn new(items: Option<&'a ArrayRef>) -> Result<Self> {
        let items = typed(items)
            .map(|items| items.as_struct_opt().ok_or_else(|| wrong_type("events[]", items, "a struct")))
            .transpose()?;
        let field = |name| items.and_then(|items| items.column_by_name(name));
        Ok(Events {
            items,
            kinds: binaries("events[].kind", field("kind"))?,
            times: integers("events[].time", field("time"))?,
            bodies: binaries("events[].body", field("body"))?,
        })
    }

    /// An error comes with the field that it is about.
    #[inline]
    fn get(&self, item: usize) -> Result<Event<'a>, (&'static str, Error)> {
        present(self.items.filter(|items| items.is_valid(item))).map_err(|error| ("", error))?;
        let kind = present((self.kinds)(item));
        let kind = kind.and_then(|kind| check_kind_length(kind.len()).and_then(|()| text(kind)));
        Ok(Event {
            kind: kind.map_err(|error| ("kind", error))?,
            time: (self.times)(item).map(narrow).transpose().map_err(|error| ("time", error))?,
            body: present((self.bodies)(item)).map_err(|error| ("body", error))?,
        })
    }
}

fn present<T>(value: Option<T>) -> Result<T> {
    value.ok_or_else(|| bad_request("must not be null"))
}

fn narrow<T: TryFrom<i128>>(number: i128) -> Result<T> {
    T::try_from(number).map_err(|_| bad_request(format!("{number} is out of range")))
}

fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| bad_request("is not UTF-8"))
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
