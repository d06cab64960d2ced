//! `rootline export`: the parts are fetched and encoded side by side, and each goes to the file once it is whole.

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use futures::future::OptionFuture;
use rootline_client::{Client, Export};
use rootline_protocol::{EventFilter, Format, NodeId, Rows, reply};
use tokio::task::block_in_place;

use crate::births::{Births, Pinned};
use crate::exit::interruption;
use crate::filter::{check_kinds, kind_set, warn_if_thinned};
use crate::import::Progress;
use crate::nodes::{NumberArgs, with_ids};
use crate::output::parquet::ParquetFile;
use crate::output::samples::Samples;
use crate::output::times::Times;
use crate::output::{Draft, NodeFormat, Shape, count, csv, note, refuse_compressed, seconds};

#[derive(clap::Args)]
pub struct Args {
    tree: String,
    /// Only this node's subtree, in which it becomes the root; an id or a key
    #[arg(long, value_name = "NODE", allow_hyphen_values = true)]
    under: Option<String>,
    #[command(flatten)]
    numbers: NumberArgs,
    /// Keep every node, with only the events of these kinds; '' keeps none
    #[arg(short, long, value_name = "A,B", value_delimiter = ',')]
    kinds: Option<Vec<String>>,
    /// Only the nodes that were committed after an earlier export, which gave this token
    #[arg(long, value_name = "TOKEN")]
    since: Option<String>,
    /// Write to this file, which appears whole or not at all; - is standard output
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    /// [default: what the file's name ends in, or parquet]
    #[arg(short, long)]
    format: Option<NodeFormat>,
    /// How many parts to read at once [default: 8 for each URL]
    #[arg(short, long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

pub async fn run(client: Client, args: Args) -> Result<()> {
    let (format, tree, started) = (args.format()?, &args.tree, Instant::now());
    let pinned = Pinned::new(&client, tree).await?;
    let plan = async |top: &[NodeId]| {
        let top = top.first().copied();
        Ok((top, client.plan_export(tree, top, args.since.as_deref()).await?))
    };
    let (top, mut export) =
        with_ids(&client, tree, args.under.as_slice(), args.numbers.numbers(), plan).await?;
    export.in_flight = args.jobs.map_or(export.in_flight, NonZeroUsize::get);
    warn_if_thinned(tree, export.plan.thinned);
    export.kinds = kind_set(&args.kinds);
    check_kinds(&client, tree, &EventFilter { kinds: export.kinds.clone(), ..EventFilter::default() }, &[])
        .await?;
    let shape = Shape { has_parents: true, births: Births::for_output(&client, &pinned, &[]).await? };
    let (since, name) = (export.plan.since.clone(), args.output.display());
    // Caught only to remove the draft. A write to a full pipe would never look at it.
    let interrupted = OptionFuture::from((!args.is_piped()).then(interruption).transpose()?);

    let write = async {
        let mut draft = if args.is_piped() { Draft::of_stdout() } else { Draft::create(&args.output) }?;
        let nodes = match format {
            NodeFormat::Parquet => write_parquet(export, &shape, &mut draft).await?,
            _ => write_text(export, format, &shape, &mut draft).await?,
        };
        draft.commit().map(|()| nodes)
    };
    let nodes = tokio::select! {
        Some(()) = interrupted => bail!("interrupted; the export is not whole"),
        nodes = write => nodes.with_context(|| format!("cannot export to {name}"))?,
    };
    note(format!("Exported {} in {}.", count(nodes, "node"), seconds(started.elapsed().as_secs_f64())));
    let under = top.map(|top| format!(" --under {top} --ids")).unwrap_or_default();
    let kinds =
        args.kinds.as_ref().map(|kinds| format!(" --kinds='{}'", kinds.join(",").replace('\'', r"'\''")));
    let kinds = kinds.unwrap_or_default();
    note(format!(
        "`rootline export {tree}{under}{kinds} --since {since}` with another --output gives what came later."
    ));
    Ok(())
}

impl Args {
    fn is_piped(&self) -> bool {
        self.output == Path::new("-")
    }

    fn format(&self) -> Result<NodeFormat> {
        refuse_compressed(&self.output)?;
        let format = self.format.or(NodeFormat::of_name(&self.output)).unwrap_or(NodeFormat::Parquet);
        ensure!(format != NodeFormat::Text, "text cannot be imported; export as parquet, csv, jsonl or json");
        let is_shown = self.is_piped() && io::IsTerminal::is_terminal(&io::stdout());
        ensure!(!is_shown, "an export is not for a terminal; name a file with --output");
        Ok(format)
    }
}

/// The type of its times depends on all of them. So a file is written again if need be, and a pipe waits for a first pass.
async fn write_parquet(export: Export, shape: &Shape, out: &mut Draft) -> Result<u64> {
    let mut expected = Times::default();
    if out.own_file().is_none() {
        let note = |times: &mut Times, rows: &Rows| {
            times.note(rows);
            Ok(())
        };
        let keep = |times| {
            expected.add(times);
            Ok(())
        };
        each_part(export.clone(), || Ok(Times::default()), note, keep).await?;
    }
    loop {
        let mut file =
            ParquetFile::new(BufWriter::with_capacity(1 << 20, &mut *out), shape.clone(), expected)?;
        let columns = file.columns();
        let begin = move || Ok(columns.row_groups());
        let nodes =
            each_part(export.clone(), begin, |groups, rows| groups.write(rows), |groups| file.append(groups))
                .await?;
        let found = block_in_place(|| file.finish())?;
        if found.need_decimals() == expected.need_decimals() {
            return Ok(nodes);
        }
        let mut file = out.own_file().context("the snapshot has changed")?;
        file.set_len(0)?;
        file.rewind()?;
        expected = found;
    }
}

async fn find_samples(export: Export) -> Result<Samples> {
    let mut all = Samples::default();
    let add = |samples: &mut Samples, rows: &Rows| {
        samples.take_from(rows);
        Ok(())
    };
    each_part(export, || Ok(Samples::default()), add, |of_part| add(&mut all, of_part.rows())).await?;
    Ok(all)
}

/// A part in text is many times its stored size, so it waits on disk.
async fn write_text(export: Export, format: NodeFormat, shape: &Shape, out: &mut Draft) -> Result<u64> {
    let folder = out.folder();
    let (is_own_file, mut samples) = (out.own_file().is_some(), Samples::default());
    let mut first = Arc::new(Samples::default());
    if format == NodeFormat::Jsonl && !is_own_file {
        first = find_samples(export.clone()).await?.into();
        out.write_all(&shape.json_lines(first.rows()))?;
    }
    let begin =
        move || Ok((BufWriter::with_capacity(1 << 18, tempfile::tempfile_in(&folder)?), Samples::default()));
    let of_parts = shape.clone();
    let add = move |(part, samples): &mut (BufWriter<File>, Samples), rows: &Rows| {
        Ok(part.write_all(&match format {
            NodeFormat::Jsonl if is_own_file => of_parts.json_lines(&samples.take_from(rows)),
            NodeFormat::Jsonl => of_parts.json_lines(&first.others(rows)),
            NodeFormat::Csv => csv::rows(rows, &of_parts, false),
            _ => [&reply::separator(Format::Json)[..], &of_parts.json_items(rows)].concat(),
        })?)
    };
    let (mut skipped, mut closing) = (0, Vec::new());
    match format {
        NodeFormat::Csv => out.write_all(csv::heading(shape, true).as_bytes())?,
        NodeFormat::Json => {
            out.write_all(&reply::opening(Format::Json))?;
            (skipped, closing) = (reply::separator(Format::Json).len(), reply::closing(Format::Json).into());
        }
        _ => {}
    }
    let copy = |(mut part, of_part): (BufWriter<File>, Samples)| {
        part.write_all(&shape.json_lines(&samples.take_from(of_part.rows())))?;
        let mut part = part.into_inner()?;
        // The first node has no separator before it.
        part.seek(io::SeekFrom::Start(std::mem::take(&mut skipped) as u64))?;
        Ok(io::copy(&mut io::BufReader::with_capacity(1 << 20, part), out).map(drop)?)
    };
    let nodes = each_part(export, begin, add, copy).await?;
    out.write_all(&closing)?;
    out.own_file().map(|file| samples.put_first(file, shape)).transpose()?;
    Ok(nodes)
}

/// Encodes each part as it arrives, and passes the whole ones that have nodes to `keep`. Returns the nodes' number.
async fn each_part<T: Send + 'static>(
    export: Export,
    begin: impl Fn() -> Result<T> + Send + Sync + 'static,
    add: impl Fn(&mut T, &Rows) -> Result<()> + Clone + Send + Sync + 'static,
    mut keep: impl FnMut(T) -> Result<()>,
) -> Result<u64> {
    let (progress, mut nodes) = (Progress::new(), 0);
    progress.begin("Exporting", export.plan.parts.len() as u64);
    let mut parts = pin!(export.parts_into(move || Part { encoded: begin(), nodes: 0, add: add.clone() }));
    while let Some(part) = parts.try_next().await? {
        let encoded = part.encoded?;
        if part.nodes > 0 {
            block_in_place(|| keep(encoded))?;
        }
        nodes += part.nodes;
        progress.bar.inc(1);
    }
    Ok(nodes)
}

struct Part<T, Add> {
    encoded: Result<T>,
    nodes: u64,
    add: Add,
}

impl<T, Add: Fn(&mut T, &Rows) -> Result<()>> Extend<Rows> for Part<T, Add> {
    fn extend<All: IntoIterator<Item = Rows>>(&mut self, all: All) {
        for rows in all {
            self.nodes += rows.len() as u64;
            if let Ok(Err(error)) = self.encoded.as_mut().map(|encoded| (self.add)(encoded, &rows)) {
                self.encoded = Err(error);
            }
        }
    }
}
