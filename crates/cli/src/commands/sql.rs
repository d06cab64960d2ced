//! `rootline sql`

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};

use anyhow::{Context, Result, ensure};
use arrow_schema::DataType::{Int64, UInt64};
use arrow_schema::Schema;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use rootline_client::{Client, SqlAnswer};
use rootline_protocol::sql::{JsonAnswer, JsonColumn};
use serde_json::json;
use serde_json::value::RawValue;

use crate::filter::{warn_if_thinned, warn_of_kinds};
use crate::output::csv::{self, Cell};
use crate::output::{Draft, Escaped, NodeFormat, OutputArgs, count, needs_apostrophe, note};

/// A text column is padded to its longest value, up to this many characters.
const WIDEST_COLUMN: usize = 80;

#[derive(clap::Args)]
pub struct Args {
    tree: String,
    /// One SELECT over nodes, events, path_to(ID) and under(ID), or - to read it from standard input
    #[arg(allow_hyphen_values = true)]
    query: String,
    #[command(flatten)]
    output: OutputArgs,
}

pub async fn run(client: Client, Args { tree, query, output }: Args) -> Result<()> {
    let query =
        if query == "-" { io::read_to_string(io::stdin()).context("cannot read the query")? } else { query };
    let (format, is_terminal) = (output.format(), output.is_terminal());
    let save = |write: &dyn Fn(&mut BufWriter<Draft>) -> Result<()>| {
        let _held_back = output.catch_signals()?;
        let mut out = BufWriter::new(output.draft()?);
        write(&mut out)
            .and_then(|()| out.into_inner().map_err(io::Error::from)?.commit())
            .with_context(|| output.failure())
    };
    let (thinned, unknown_kinds) = if format == NodeFormat::Parquet {
        let answer = client.sql(&tree, &query).await?;
        save(&|out| write_parquet(&answer, out))?;
        (answer.caveats.thinned, answer.caveats.unknown_kinds)
    } else {
        let answer = client.sql_as_json(&tree, &query).await?;
        save(&|out| match format {
            NodeFormat::Json => Ok(writeln!(out, "{}", serde_json::to_string(&answer)?)?),
            NodeFormat::Jsonl => write_objects(&answer, out),
            NodeFormat::Csv => write_csv(&answer, is_terminal, out),
            _ => write_table(&answer, out),
        })?;
        if format == NodeFormat::Text {
            note(format!("{}.", count(answer.rows.len() as u64, "row")));
        }
        (answer.thinned, answer.unknown_kinds)
    };
    warn_of_kinds(&tree, &unknown_kinds);
    warn_if_thinned(&tree, thinned);
    Ok(())
}

/// A string's text, and any other value as JSON. `None` for null.
fn text_of(value: &RawValue) -> Option<Cow<'_, str>> {
    match value.get() {
        "null" => None,
        json => Some(serde_json::from_str(json).map_or(Cow::Borrowed(json), Cow::Owned)),
    }
}

fn write_table(answer: &JsonAnswer, out: &mut impl Write) -> Result<()> {
    let shown = |text: &str| Escaped(text.as_bytes()).to_string();
    let heading = answer.columns.iter().map(|column| shown(&column.name)).collect();
    let cells = |row: &Vec<Box<RawValue>>| {
        row.iter().map(|value| shown(&text_of(value).unwrap_or_default())).collect()
    };
    let lines: Vec<Vec<String>> = [heading].into_iter().chain(answer.rows.iter().map(cells)).collect();
    let width =
        |at: usize| lines.iter().map(|line| line[at].chars().count()).max().unwrap_or(0).min(WIDEST_COLUMN);
    let widths: Vec<usize> = (0..answer.columns.len()).map(width).collect();
    for line in &lines {
        let line: String = line.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(out, "{}", line.trim_end())?;
    }
    Ok(())
}

fn write_csv(answer: &JsonAnswer, is_terminal: bool, out: &mut impl Write) -> Result<()> {
    let rows = || answer.rows.iter().map(|row| row.iter().map(Box::as_ref).zip(&answer.columns).map(cell_of));
    // Quotes tell `import` that an apostrophe may not be the text's own.
    let is_marked = rows().flatten().any(|cell| matches!(cell, Cell::Text(text) if needs_apostrophe(&text)));
    let names = answer.columns.iter().map(|column| &column.name[..]);
    let heading = names.map(|name| if is_marked { Cell::Quoted(name) } else { Cell::Text(name.into()) });
    out.write_all(&csv::line(heading, is_terminal))?;
    rows().try_for_each(|row| Ok(out.write_all(&csv::line(row, is_terminal))?))
}

fn cell_of<'a>((value, column): (&'a RawValue, &JsonColumn)) -> Cell<'a> {
    let is_number = value.get().starts_with(|first: char| first == '-' || first.is_ascii_digit());
    let is_bytes = value.get().starts_with('"') && column.data_type.contains("Binary");
    text_of(value).map_or(Cell::Null, if is_number || is_bytes { Cell::Bare } else { Cell::Text })
}

fn write_objects(answer: &JsonAnswer, out: &mut impl Write) -> Result<()> {
    refuse_equal_names(answer.columns.iter().map(|column| &column.name))?;
    let names: Vec<_> = answer.columns.iter().map(|column| json!(column.name).to_string()).collect();
    answer.rows.iter().try_for_each(|row| {
        let fields: Vec<_> = names.iter().zip(row).map(|(name, value)| format!("{name}:{value}")).collect();
        Ok(writeln!(out, "{{{}}}", fields.join(","))?)
    })
}

fn write_parquet(answer: &SqlAnswer, out: &mut (impl Write + Send)) -> Result<()> {
    refuse_equal_names(answer.schema.fields().iter().map(|field| field.name()))?;
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default())).build();
    let mut writer = ArrowWriter::try_new(out, for_pandas(answer).into(), Some(properties))?;
    answer.batches.iter().try_for_each(|batch| writer.write(batch))?;
    writer.close()?;
    Ok(())
}

/// pandas makes floats of a column with a null, which rounds ids and times, unless the file names a nullable type for it.
fn for_pandas(answer: &SqlAnswer) -> Schema {
    let has_null = |at: usize| answer.batches.iter().any(|batch| batch.column(at).null_count() > 0);
    let columns = answer.schema.fields().iter().enumerate().filter(|&(at, _)| has_null(at));
    let columns = columns.filter(|(_, field)| matches!(field.data_type(), Int64 | UInt64)).map(|(_, field)| {
        let (name, dtype) = (field.name(), field.data_type().to_string());
        json!({"name": name, "field_name": name, "pandas_type": dtype.to_lowercase(), "numpy_type": dtype, "metadata": null})
    });
    let columns: Vec<_> = columns.collect();
    let mut schema = Schema::clone(&answer.schema);
    schema.metadata.insert("pandas", json!({"index_columns": [], "columns": columns}).to_string());
    schema
}

/// As those of `a.id` and `b.id` are. A reader of the file would see only one.
fn refuse_equal_names<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = std::collections::HashSet::new();
    for name in names {
        ensure!(seen.insert(name), "two columns are named {name:?}; give one another name with AS");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow_array::{ArrayRef, Int64Array, RecordBatch, UInt64Array};

    use super::*;

    fn csv_of(data_type: &str, rows: &str) -> String {
        let columns = json!([{"name": "x", "type": data_type}]);
        let answer = format!(r#"{{"columns":{columns},"rows":{rows},"thinned":false,"unknown_kinds":{{}}}}"#);
        let mut out = Vec::new();
        write_csv(&serde_json::from_str(&answer).unwrap(), false, &mut out).unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn in_csv_only_text_gets_an_apostrophe_and_no_line_is_blank() {
        assert_eq!(csv_of("Float64", "[[-5.0e-9],[null]]"), "x\n-5.0e-9\n\"\"\n");
        assert_eq!(csv_of("Binary", r#"[["+/8="]]"#), "x\n+/8=\n");
        assert_eq!(csv_of("Utf8", r#"[["+/8="]]"#), "\"x\"\n'+/8=\n");
    }

    #[test]
    fn parquet_names_a_nullable_type_for_large_integers_with_a_null() {
        let columns: [(_, ArrayRef); 2] =
            [("id", Arc::new(UInt64Array::from(vec![1]))), ("at", Arc::new(Int64Array::from(vec![None])))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let answer = SqlAnswer { schema: batch.schema(), batches: vec![batch], caveats: Default::default() };
        let pandas: serde_json::Value =
            serde_json::from_str(&for_pandas(&answer).metadata["pandas"]).unwrap();
        let named = pandas["columns"]
            .as_array()
            .unwrap()
            .iter()
            .map(|column| json!([column["name"], column["numpy_type"]]));
        assert_eq!(Vec::from_iter(named), [json!(["at", "Int64"])]);
    }
}
