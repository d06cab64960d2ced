//! The schemas that are written, and the check of those that are read.

use std::sync::{Arc, LazyLock};

use arrow_schema::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};

use crate::Result;
use crate::collector::Side;
use crate::error::{bad_request, quoted};
use crate::rules::{Object, check_unsaved_field};

pub(super) static EVENT_FIELDS: LazyLock<Fields> = LazyLock::new(|| {
    Fields::from(vec![
        Field::new("kind", DataType::Utf8, false),
        Field::new("time", DataType::Int64, true),
        Field::new("body", DataType::Binary, false),
    ])
});

pub(super) static EVENT: LazyLock<FieldRef> =
    LazyLock::new(|| Arc::new(Field::new_list_field(DataType::Struct(EVENT_FIELDS.clone()), false)));

pub(super) static APPEND: LazyLock<SchemaRef> = LazyLock::new(|| {
    with_payload(vec![
        Field::new("id", DataType::UInt64, false),
        Field::new("parent", DataType::UInt64, true),
    ])
});

/// What [`for_decoding`] gives for it.
pub(super) static LOOSE_APPEND: LazyLock<SchemaRef> =
    LazyLock::new(|| Arc::new(Schema::new(loosen_all(APPEND.fields()).expect("our own schema"))));

pub(super) static REPLY: LazyLock<SchemaRef> = LazyLock::new(|| {
    with_payload(vec![
        Field::new("depth", DataType::UInt32, false),
        Field::new("id", DataType::UInt64, false),
    ])
});

/// For nodes that are not one path.
pub(super) static FOREST: LazyLock<SchemaRef> = LazyLock::new(|| {
    let schema = with_payload(vec![
        Field::new("depth", DataType::UInt32, false),
        Field::new("id", DataType::UInt64, false),
        Field::new("parent", DataType::UInt64, true),
    ]);
    Arc::new(Schema::new_with_metadata(
        schema.fields().clone(),
        [("pandas".to_owned(), FOR_PANDAS.to_owned())],
    ))
});

/// pandas makes floats of a column with a null, which rounds ids, unless this names a nullable type for it.
const FOR_PANDAS: &str = r#"{"index_columns":[],"columns":[{"name":"parent","field_name":"parent","pandas_type":"uint64","numpy_type":"UInt64","metadata":null}]}"#;

pub(super) fn with_payload(mut fields: Vec<Field>) -> SchemaRef {
    let key = Field::new("key", DataType::Utf8, true);
    let events = Field::new("events", DataType::List(EVENT.clone()), false);
    fields.extend([key, events]);
    Arc::new(Schema::new(fields))
}

/// Checks the names in a sender's schema, and returns the schema to decode its batches with.
///
/// There every field is nullable and all text is binary, which has the same layout. Nulls and bad
/// UTF-8 are then found where their place is known, and after lengths are checked: a million views of
/// one long string would take Arrow's own validation hours.
pub(super) fn for_decoding(schema: &Schema, side: Side) -> Result<SchemaRef> {
    check_names(schema.fields(), (side, Object::Node), &["id", side.link_name()], &["key", "events"])?;
    let fields = loosen_all(schema.fields())?;
    if let Some((_, events)) = fields.find("events")
        && let Some(DataType::Struct(event)) = list_item(events.data_type()).map(|item| item.data_type())
    {
        check_names(event, (side, Object::Event), &["kind", "body"], &["time"])
            .map_err(|error| error.at("events"))?;
    }
    Ok(if fields == *LOOSE_APPEND.fields() { LOOSE_APPEND.clone() } else { Arc::new(Schema::new(fields)) })
}

/// Whether many rows can refer to the same bytes.
pub(super) fn may_repeat(fields: &[FieldRef]) -> bool {
    use DataType::*;
    fields.iter().any(|field| match field.data_type() {
        Dictionary(..) | Utf8View | BinaryView | ListView(_) | LargeListView(_) => true,
        List(item) | LargeList(item) => may_repeat(std::slice::from_ref(item)),
        Struct(fields) => may_repeat(fields),
        _ => false,
    })
}

fn check_names(
    fields: &Fields,
    (side, object): (Side, Object),
    required: &[&str],
    optional: &[&str],
) -> Result<()> {
    for name in fields.iter().map(|field| field.name().as_str()) {
        if side == Side::Append && !required.contains(&name) && !optional.contains(&name) {
            check_unsaved_field(object, name)?;
        }
    }
    for name in required.iter().chain(optional) {
        match fields.iter().filter(|field| field.name() == name).count() {
            0 if required.contains(name) => return Err(bad_request(format!("no column \"{name}\""))),
            0 | 1 => {}
            _ => return Err(bad_request(format!("more than one column \"{name}\""))),
        }
    }
    Ok(())
}

fn list_item(list: &DataType) -> Option<&FieldRef> {
    use DataType::*;
    match list {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) => Some(item),
        _ => None,
    }
}

pub(super) fn loosen_all(fields: &Fields) -> Result<Fields> {
    fields.iter().map(loosen).collect()
}

fn loosen(field: &FieldRef) -> Result<FieldRef> {
    use DataType::*;
    let unsupported = || {
        let found = quoted(&field.data_type().to_string());
        bad_request(format!("column {} has the unsupported type {found}", quoted(field.name())))
    };
    let loose = match field.data_type() {
        List(item) => List(loosen(item)?),
        LargeList(item) => LargeList(loosen(item)?),
        ListView(item) => ListView(loosen(item)?),
        LargeListView(item) => LargeListView(loosen(item)?),
        Struct(fields) => Struct(loosen_all(fields)?),
        Dictionary(keys, values) => {
            Dictionary(keys.clone(), Box::new(loosen_flat(values).ok_or_else(unsupported)?))
        }
        flat => loosen_flat(flat).ok_or_else(unsupported)?,
    };
    Ok(Arc::new(Field::clone(field).with_data_type(loose).with_nullable(true)))
}

fn loosen_flat(flat: &DataType) -> Option<DataType> {
    use DataType::*;
    match flat {
        Utf8 | Binary => Some(Binary),
        LargeUtf8 | LargeBinary => Some(LargeBinary),
        Utf8View | BinaryView => Some(BinaryView),
        Null | Boolean => Some(flat.clone()),
        _ => flat.is_primitive().then(|| flat.clone()),
    }
}
