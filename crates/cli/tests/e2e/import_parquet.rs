//! `rootline import`: Parquet's types.

use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::*;
use arrow_schema::{DataType, Field, Schema};
use parquet::arrow::ArrowWriter;
use parquet::data_type::{ByteArray, FixedLenByteArrayType, Int96Type};
use parquet::file::metadata::KeyValue;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};

use crate::support::World;

/// One root, with `changed` in place of a plain column.
fn file(changed: (&str, ArrayRef)) -> Vec<u8> {
    let plain = [("key", "7"), ("parent_key", ""), ("kind", "k"), ("time", "1"), ("body", "b")];
    let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
    let columns =
        plain.map(|(name, cell)| (name, if name == changed.0 { changed.1.clone() } else { text(cell) }));
    let batch =
        RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true))).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn each_type_means_what_it_holds() {
    let world = World::start().await;
    let program = world.program();
    let stamp = || Arc::new(TimestampMillisecondArray::from(vec![2500]).with_timezone("UTC")) as ArrayRef;
    let object = |array: ArrayRef| {
        Arc::new(StructArray::from(vec![(Arc::new(Field::new("n", array.data_type().clone(), true)), array)]))
    };
    let cases: [(&str, ArrayRef, &[&str], Value); 11] = [
        (
            "key",
            Arc::new(Decimal128Array::from(vec![700]).with_data_type(DataType::Decimal128(9, 2))),
            &[],
            json!(["k", 1, "b"]),
        ),
        ("parent_key", Arc::new(Float64Array::from(vec![f64::NAN])), &[], json!(["k", 1, "b"])),
        ("parent_key", Arc::new(NullArray::new(1)), &[], json!(["k", 1, "b"])),
        ("kind", Arc::new(DictionaryArray::<Int32Type>::from_iter(["d"])), &[], json!(["d", 1, "b"])),
        ("time", Arc::new(Date32Array::from(vec![3])), &[], json!(["k", 3, "b"])),
        ("time", Arc::new(Date32Array::from(vec![3])), &["--time-unit", "s"], json!(["k", 259_200, "b"])),
        ("time", stamp(), &[], json!(["k", 2500, "b"])),
        ("time", stamp(), &["--time-unit", "us"], json!(["k", 2_500_000, "b"])),
        ("body", Arc::new(BooleanArray::from(vec![true])), &[], json!(["k", 1, "true"])),
        ("body", object(Arc::new(Int32Array::from(vec![3]))), &[], json!(["k", 1, r#"{"n":3}"#])),
        ("body", object(stamp()), &[], json!(["k", 1, r#"{"n":"1970-01-01T00:00:02.500Z"}"#])),
    ];
    for (number, (column, array, options, event)) in cases.into_iter().enumerate() {
        let tree = &format!("t{number}");
        world.write("file", file((column, array)));
        program.ok(&[&["import", tree, "file"], options].concat()).await;
        assert_eq!(program.content(tree, "7").await, json!([["7", [event]]]), "{tree}");
    }
    world.write("file", file(("key", Arc::new(Float32Array::from(vec![16_777_217.0])))));
    program.fails(&["import", "t", "file"], 1, &["row 1", "lost digits"]).await;
}

/// A root whose key is a UUID, with an INT96 time on this Julian day.
fn from_spark(day: u32) -> Vec<u8> {
    let schema = "message m { required fixed_len_byte_array(16) key (UUID); \
                  optional fixed_len_byte_array(16) parent_key (UUID); required int96 time; }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let key = [ByteArray::from(vec![0xab; 16]).into()];
    for (values, levels) in [(&key[..], None), (&[], Some(&[0][..]))] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<FixedLenByteArrayType>().write_batch(values, levels, None).unwrap();
        column.close().unwrap();
    }
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int96Type>().write_batch(&[vec![5, 0, day].into()], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn a_uuid_is_text_and_an_int96_time_never_wraps_around() {
    const EPOCH: u32 = 2_440_588;
    let world = World::start().await;
    let (program, args) = (world.program(), ["import", "t", "file", "--kind", "k"]);
    for day in [EPOCH + 107_000, EPOCH - 107_000] {
        world.write("file", from_spark(day));
        program.fails(&args, 1, &["row 1", "INT96"]).await;
    }
    world.write("file", from_spark(EPOCH - 1));
    program.ok(&args).await;
    let key = "abababab-abab-abab-abab-abababababab";
    assert_eq!(program.content("t", key).await, json!([[key, [["k", 5 - 86_400_000_000_000i64, ""]]]]));
}

#[tokio::test]
async fn nested_bodies_keep_what_json_has_no_word_for() {
    let world = World::start().await;
    let mut map =
        builder::MapBuilder::new(None, builder::Int32Builder::new(), builder::Float32Builder::new());
    map.keys().append_slice(&[1, 2, 3, 4]);
    map.values().extend([Some(f32::NAN), Some(f32::NEG_INFINITY), Some(0.1), None]);
    map.append(true).unwrap();
    world.write("file", file(("body", Arc::new(map.finish()))));
    world.program().ok(&["import", "t", "file"]).await;
    let body = r#"{"1":NaN,"2":-Infinity,"3":0.1,"4":null}"#;
    assert_eq!(world.program().content("t", "7").await, json!([["7", [["k", 1, body]]]]));
}

#[tokio::test]
async fn files_that_were_joined_are_refused() {
    let world = World::start().await;
    world.write("file", ["7", "8"].map(|key| file(("key", Arc::new(StringArray::from(vec![key]))))).concat());
    world.program().fails(&["import", "t", "file"], 1, &["several Parquet files"]).await;
}

#[tokio::test]
async fn an_index_that_is_only_in_the_metadata_is_not_left_out_unasked() {
    let world = World::start().await;
    let write = |name: Option<&str>, start: i64| {
        let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let batch = RecordBatch::try_from_iter([("key", text("7")), ("parent_key", text(""))]).unwrap();
        let index = json!({"kind": "range", "name": name, "start": start, "stop": start + 1, "step": 1});
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.append_key_value_metadata(KeyValue::new(
            "pandas".into(),
            json!({"index_columns": [index]}).to_string(),
        ));
        writer.write(&batch).unwrap();
        world.write("file", writer.into_inner().unwrap());
    };
    for (name, start, skip) in
        [(Some("time"), 0, "skip=time"), (None, 1_799_331_600, "skip="), (None, 7, "skip=")]
    {
        write(name, start);
        world.program().fails(&["import", "t", "file"], 1, &["index", "would be lost"]).await;
        world.program().ok(&["import", "t", "file", "--columns", skip]).await;
    }
    for (name, start) in [(None, 0), (Some("key"), 7)] {
        write(name, start);
        world.program().ok(&["import", "t", "file"]).await;
    }
}

#[tokio::test]
async fn a_type_that_import_does_not_know_is_refused() {
    let world = World::start().await;
    let numbers = || Arc::new(Int64Array::from(vec![672])) as ArrayRef;
    let extension = |name: &str, type_name: &str| {
        Field::new(name, DataType::Int64, true).with_metadata([("ARROW:extension:name", type_name)])
    };
    let inside = StructArray::from(vec![(Arc::new(extension("n", "some.unit")), numbers())]);
    let stamps = Arc::new(TimestampSecondArray::from(vec![1])) as ArrayRef;
    let cases = [
        (extension("body", "pandas.period"), numbers(), "pandas.period"),
        (extension("time", "pandas.period"), numbers(), "pandas.period"),
        (Field::new("body", inside.data_type().clone(), true), Arc::new(inside), "some.unit"),
        (Field::new("body", stamps.data_type().clone(), true), stamps, "Timestamp"),
    ];
    for (field, array, type_name) in cases {
        let (name, text) = (field.name().clone(), |name| Field::new(name, DataType::Utf8, true));
        let schema = Arc::new(Schema::new(vec![text("key"), text("parent_key"), field]));
        let cell = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let mut writer = ArrowWriter::try_new(Vec::new(), schema.clone(), None).unwrap();
        writer.write(&RecordBatch::try_new(schema, vec![cell("7"), cell(""), array]).unwrap()).unwrap();
        world.write("file", writer.into_inner().unwrap());
        world.program().fails(&["import", "t", "file", "--kind", "k"], 1, &[type_name, "cast it"]).await;
        world.program().ok(&["import", "t", "file", "--columns", &format!("skip={name}")]).await;
    }
    let schema = "message m { required binary key (STRING); optional binary parent_key; optional binary body (BSON); }";
    let writer =
        SerializedFileWriter::new(Vec::new(), parse_message_type(schema).unwrap().into(), Arc::default());
    world.write("file", writer.unwrap().into_inner().unwrap());
    world.program().fails(&["import", "t", "file"], 1, &["BSON"]).await;
}

#[tokio::test]
async fn a_column_without_any_event_may_have_any_type() {
    let world = World::start().await;
    let empty_lists = |item: DataType| {
        let (field, values) = (Field::new_list_field(item.clone(), true), new_empty_array(&item));
        let empty =
            FixedSizeListArray::try_new_with_length(field.clone().into(), 0, values, None, 1).unwrap();
        arrow_cast::cast(&empty, &DataType::List(field.into())).unwrap()
    };
    for events in [empty_lists(DataType::Null), empty_lists(DataType::Int32), Arc::new(NullArray::new(1))] {
        let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let batch = RecordBatch::try_from_iter_with_nullable([
            ("key", text("z"), true),
            ("parent_key", text(""), true),
            ("events", events, true),
        ]);
        let batch = batch.unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        world.write("file", writer.into_inner().unwrap());
        world.program().ok(&["import", "t", "file"]).await;
        assert_eq!(world.program().content("t", "z").await, json!([["z", []]]));
    }
}
