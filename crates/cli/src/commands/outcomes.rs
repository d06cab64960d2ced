//! `rootline outcomes`

use std::io::{self, BufWriter, Write};
use std::ops::Range;

use anyhow::{Result, ensure};
use rootline_client::Client;
use rootline_protocol::{EventFilter, Fork, NodeId, Outcomes, OutcomesQuery, PathQuery, Rows};

use crate::filter::{FilterArgs, SelectionArgs, check_kinds, warn_of_kinds};
use crate::output::{Escaped, ReportFormat, print, print_json};

#[derive(clap::Args)]
#[command(mut_arg("kinds", |kinds| kinds.required(true).help("The outcomes to count; the share is the first one's")))]
pub struct Args {
    tree: String,
    /// The path's last node: an id or a key
    node: String,
    #[command(flatten)]
    events: FilterArgs,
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
    let shown =
        PathQuery { filter: EventFilter::of_kinds(&args.show), matching_only: true, ..PathQuery::default() };
    let ask = async |ids: &[NodeId], selection| {
        let query = OutcomesQuery { filter, selection };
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
    let report = Report { outcomes: &outcomes, kinds: &kinds, events: &events };
    report.print_forks(0..outcomes.forks.len())?;
    print(report.verdict())
}

/// The forks of a path as a table, with some of its events between them.
pub struct Report<'a> {
    pub outcomes: &'a Outcomes,
    /// The first is the one whose share is shown.
    pub kinds: &'a [&'a str],
    pub events: &'a Rows,
}

impl Report<'_> {
    pub fn print_forks(&self, forks: Range<usize>) -> Result<()> {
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
        let turning_point = self.outcomes.turning_point(self.kinds[0]);
        for index in forks {
            let (fork, mark) = (&all[index], if turning_point == Some(index) { '>' } else { ' ' });
            let counts = columns(&|column| count_of(fork, self.kinds[column]).to_string());
            writeln!(out, "{mark}{:>7}  {:>id$}{counts}  {:>5}", fork.depth, fork.id, self.share(fork))?;
            for row in self.rows_after(index) {
                for event in self.events.payloads.get(row).events() {
                    let (kind, body) = (Escaped(event.kind.as_bytes()), Escaped(event.body));
                    writeln!(out, "{:>8}    {kind}: {body}", self.events.depths[row])?;
                }
            }
        }
        Ok(out.flush()?)
    }

    /// Where the first kind became likely, and the last shown event before the path forks again.
    pub fn verdict(&self) -> String {
        let (kind, forks) = (Escaped(self.kinds[0].as_bytes()), &self.outcomes.forks);
        let Some(index) = self.outcomes.turning_point(self.kinds[0]) else {
            return format!("Below no node of this path is {kind} the likelier outcome.");
        };
        let (root, fork) = (&forks[0], &forks[index]);
        let (before, after) = (self.share(root), self.share(fork));
        let (part, all) = (count_of(fork, self.kinds[0]), fork.counts.values().sum::<u64>());
        let place = format!(
            "From depth {} on, {part} of {all} outcomes are {kind}: {after}, against {before} at the root.",
            fork.depth
        );
        let row = self.rows_after(index).end.checked_sub(1);
        match row
            .and_then(|row| Some((self.events.depths[row], self.events.payloads.get(row).events().last()?)))
        {
            Some((depth, event)) => {
                let (kind, body) = (Escaped(event.kind.as_bytes()), Escaped(event.body));
                format!("{place}\nThe last {kind} by then, at depth {depth}: {body}")
            }
            None => place,
        }
    }

    /// The events from this fork up to the next.
    fn rows_after(&self, index: usize) -> Range<usize> {
        let row_of = |index: usize| match self.outcomes.forks.get(index) {
            Some(fork) => self.events.depths.partition_point(|&depth| depth < fork.depth),
            None => self.events.len(),
        };
        row_of(index)..row_of(index + 1)
    }

    /// Rounded down, so that 100% means all.
    fn share(&self, fork: &Fork) -> String {
        let share = (100 * count_of(fork, self.kinds[0])).checked_div(fork.counts.values().sum());
        share.map_or("-".into(), |share| format!("{share}%"))
    }
}

fn count_of(fork: &Fork, kind: &str) -> u64 {
    fork.counts.get(kind).copied().unwrap_or(0)
}
