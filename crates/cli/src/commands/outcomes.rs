//! `rootline outcomes`

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::ops::Range;

use anyhow::{Result, ensure};
use rootline_client::Client;
use rootline_protocol::{
    EventFilter, Fork, Keys, NodeId, Outcomes, OutcomesQuery, PathQuery, Rows, TurningPoint,
};

use crate::filter::{FilterArgs, SelectionArgs, check_kinds, warn_of_kinds};
use crate::output::{Escaped, ReportFormat, print, print_json};

#[derive(clap::Args)]
#[command(mut_arg("kinds", |kinds| kinds.required(true).help("The ways in which a run can end")))]
pub struct Args {
    tree: String,
    /// The path's last node: an id or a key
    node: String,
    #[command(flatten)]
    events: FilterArgs,
    /// The kinds in question: the share is theirs, and --contains and --regex narrow only them [default: the first]
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    of: Vec<String>,
    /// Also show the path's events of these kinds, each below the fork that it follows
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    show: Vec<String>,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
    #[command(flatten)]
    selection: SelectionArgs,
}

pub async fn run(client: Client, args: Args) -> Result<()> {
    let (tree, filter, kinds) = (&args.tree, args.events.filter()?, args.events.kinds_in_order());
    ensure!(!kinds.is_empty(), "--kinds names the outcomes to count, as in --kinds crash,pass");
    ensure!(
        args.show.is_empty() || args.format == ReportFormat::Text,
        "--show is for text; use `rootline path`"
    );
    let of = BTreeSet::from_iter(if args.of.is_empty() { vec![kinds[0].into()] } else { args.of.clone() });
    ensure!(of.iter().all(|kind| kinds.contains(&&**kind)), "--of names some of --kinds");
    let shown = PathQuery {
        filter: EventFilter::of_kinds(&args.show),
        matching_only: true,
        keys: Keys::None,
        ..PathQuery::default()
    };
    let ask = async |ids: &[NodeId], selection| {
        let query = OutcomesQuery { filter, selection, of: of.clone() };
        let events = async {
            if args.show.is_empty() {
                Ok(Rows::default())
            } else {
                Ok(client.path(tree, ids[0], &shown).await?.rows)
            }
        };
        Ok(tokio::try_join!(client.outcomes(tree, ids[0], &query), events)?)
    };
    let (outcomes, events) =
        args.selection.with(&client, tree, std::slice::from_ref(&args.node), ask).await?;
    warn_of_kinds(tree, &outcomes.unknown_kinds);
    check_kinds(&client, tree, &shown.filter, &[&events]).await?;
    if args.format == ReportFormat::Json {
        return print_json(&outcomes);
    }
    let report = Report { outcomes: &outcomes, kinds: &kinds, of: &of, events: &events };
    report.print_forks()?;
    print(report.verdict())
}

/// The forks of a path as a table, with some of its events between them.
struct Report<'a> {
    outcomes: &'a Outcomes,
    kinds: &'a [&'a str],
    /// Those whose share is shown.
    of: &'a BTreeSet<String>,
    events: &'a Rows,
}

impl Report<'_> {
    fn print_forks(&self) -> Result<()> {
        let (all, mut out) = (&self.outcomes.forks, BufWriter::new(io::stdout()));
        let names: Vec<_> = self.kinds.iter().map(|kind| Escaped(kind.as_bytes()).to_string()).collect();
        let digits = |number: Option<u64>| number.unwrap_or(0).to_string().len();
        let id = digits(all.iter().map(|fork| fork.id).max()).max("id".len());
        let most = digits(all.first().and_then(|root| root.counts.values().copied().max()));
        let columns = |cell: &dyn Fn(usize) -> String| -> String {
            let width = |column: usize| most.max(names[column].chars().count());
            (0..names.len()).map(|column| format!("  {:>1$}", cell(column), width(column))).collect()
        };
        writeln!(out, "   depth  {:>id$}{}  share", "id", columns(&|column| names[column].clone()))?;
        let turning_point = self.turning_point().map(|point| point.fork);
        for (index, fork) in all.iter().enumerate() {
            let mark = if turning_point == Some(index) { '>' } else { ' ' };
            let counts = columns(&|column| count_of(fork, self.kinds[column]).to_string());
            writeln!(
                out,
                "{mark}{:>7}  {:>id$}{counts}  {:>5}",
                fork.depth,
                fork.id,
                share(self.runs(fork))
            )?;
            for row in self.rows_after(index) {
                for event in self.events.payloads.get(row).events() {
                    let (kind, body) = (Escaped(event.kind.as_bytes()), Escaped(event.body));
                    writeln!(out, "{:>8}    {kind}: {body}", self.events.depths[row])?;
                }
            }
        }
        Ok(out.flush()?)
    }

    fn turning_point(&self) -> Option<&TurningPoint> {
        self.outcomes.turning_points.get(self.of.first()?)
    }

    /// Where the kinds in question became likely, or that nothing shows.
    fn verdict(&self) -> String {
        let kind = Vec::from_iter(self.of.iter().map(String::as_str)).join(" or ");
        let (kind, forks) = (Escaped(kind.as_bytes()), &self.outcomes.forks);
        let (ours, all) = forks.first().map_or((0, 0), |root| self.runs(root));
        let Some(&TurningPoint { fork, from_depth, to_depth }) = self.turning_point() else {
            let cause = match (ours, all - ours) {
                (0, _) => format!("no {kind} event was counted"),
                (_, 0) => "no other outcome was counted to compare with".into(),
                _ => "no fork stands out by more than chance. More runs from this path's nodes may show one"
                    .into(),
            };
            return format!("The data shows no place where {kind} became likely: {cause}.");
        };
        let below = self.runs(&forks[fork]);
        let elsewhere = (ours - below.0, all - below.1);
        let depths = match from_depth == to_depth {
            true => format!("At depth {from_depth}"),
            false => format!("Between depths {from_depth} and {to_depth}"),
        };
        format!(
            "{depths}, {kind} became likely: {} of {} outcomes below ({}), against {} of {} elsewhere ({}).",
            below.0,
            below.1,
            share(below),
            elsewhere.0,
            elsewhere.1,
            share(elsewhere)
        )
    }

    /// The events from this fork up to the next.
    fn rows_after(&self, index: usize) -> Range<usize> {
        let row_of = |index: usize| match self.outcomes.forks.get(index) {
            Some(fork) => self.events.depths.partition_point(|&depth| depth < fork.depth),
            None => self.events.len(),
        };
        row_of(index)..row_of(index + 1)
    }

    /// The outcomes in question below the fork, and all outcomes there.
    fn runs(&self, fork: &Fork) -> (u64, u64) {
        (self.of.iter().map(|kind| count_of(fork, kind)).sum(), fork.counts.values().sum())
    }
}

/// Rounded down, so that 100% means all.
fn share((part, all): (u64, u64)) -> String {
    (100 * part).checked_div(all).map_or("-".into(), |share| format!("{share}%"))
}

fn count_of(fork: &Fork, kind: &str) -> u64 {
    fork.counts.get(kind).copied().unwrap_or(0)
}
