//! `rootline sql`

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};

use anyhow::{Context, Result, ensure};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use rootline_client::{Client, SqlAnswer};
use rootline_protocol::sql::JsonAnswer;
use serde_json::value::RawValue;

use crate::filter::{warn_if_thinned, warn_of_kinds};
use crate::output::{Draft, Escaped, NodeFormat, OutputArgs, count, csv, note};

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
    let heading = answer.columns.iter().map(|column| Some(Cow::from(&column.name)));
    out.write_all(&csv::line(heading, is_terminal))?;
    for row in &answer.rows {
        out.write_all(&csv::line(row.iter().map(|value| text_of(value)), is_terminal))?;
    }
    Ok(())
}

fn write_objects(answer: &JsonAnswer, out: &mut impl Write) -> Result<()> {
    refuse_equal_names(answer.columns.iter().map(|column| &column.name))?;
    let names: Vec<_> =
        answer.columns.iter().map(|column| serde_json::json!(column.name).to_string()).collect();
    answer.rows.iter().try_for_each(|row| {
        let fields: Vec<_> = names.iter().zip(row).map(|(name, value)| format!("{name}:{value}")).collect();
        Ok(writeln!(out, "{{{}}}", fields.join(","))?)
    })
}

fn write_parquet(answer: &SqlAnswer, out: &mut (impl Write + Send)) -> Result<()> {
    refuse_equal_names(answer.schema.fields().iter().map(|field| field.name()))?;
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default())).build();
    let mut writer = ArrowWriter::try_new(out, answer.schema.clone(), Some(properties))?;
    answer.batches.iter().try_for_each(|batch| writer.write(batch))?;
    writer.close()?;
    Ok(())
}

/// As those of `a.id` and `b.id` are. A reader of the file would see only one.
fn refuse_equal_names<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = std::collections::HashSet::new();
    for name in names {
        ensure!(seen.insert(name), "two columns are named {name:?}; give one another name with AS");
    }
    Ok(())
}
