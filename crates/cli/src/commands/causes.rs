//! `rootline causes`

use anyhow::{Result, bail};
use rootline_client::Client;
use rootline_protocol::{Cause, Causes, CausesQuery, Signature};

use super::bugs::{CrashKinds, warn_of_named_kinds};
use crate::output::{Escaped, ReportFormat, count, print, print_json};

#[derive(clap::Args)]
pub struct Args {
    tree: String,
    /// As `rootline bugs` prints it
    signature: Signature,
    #[command(flatten)]
    crashes: CrashKinds,
    /// The kinds of the events that may cause them. @fault is all that are named so, such as fault and nemesis
    #[arg(long, value_name = "A,B", value_delimiter = ',', default_value = "fault")]
    of: Vec<String>,
    /// An earlier tree, against which each cause is new or ongoing
    #[arg(long, value_name = "TREE")]
    against: Option<String>,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn run(client: Client, Args { tree, signature, crashes, of, against, format }: Args) -> Result<()> {
    let query = CausesQuery { kinds: crashes.set(), of: of.into_iter().collect(), against };
    let causes = client.causes(&tree, signature, &query).await?;
    warn_of_named_kinds(&tree, &causes.unknown_kinds, |kind| kind != "crash" || query.kinds.contains(kind));
    if causes.total == 0 {
        bail!("no crash of {tree} has the signature {signature}; `rootline bugs {tree}` lists its bugs");
    }
    if format == ReportFormat::Json { print_json(&causes) } else { print_causes(&causes) }
}

pub fn print_causes(found: &Causes) -> Result<()> {
    print(Escaped(found.text.as_deref().unwrap_or_default().as_bytes()))?;
    for (number, cause) in (1..).zip(&found.causes) {
        let events = cause.events.join(if cause.ordered { ", then " } else { " + " });
        let trend = cause.trend.map_or(String::new(), |trend| format!("  ({})", trend.name()));
        print(format!("\n{number}. {}{trend}", Escaped(events.as_bytes())))?;
        print(format!("   {}", placement(cause)))?;
        let (crashes, sampled, base_rate) = (cause.crashes, found.sampled, percent(cause.base_rate));
        let share = percent(crashes as f64 / sampled as f64);
        print(format!(
            "   Explains {crashes} of {sampled} crashes ({share}), and comes before {base_rate} of the nodes at such depths."
        ))?;
        if 2 * cause.unrelated < crashes {
            print(format!(
                "   Most of those share these very faults, so they count as only {}.",
                cause.unrelated
            ))?;
        }
        let Some(example) = cause.example else {
            print("   A pruning has removed the shortest example.")?;
            continue;
        };
        print(format!("   The shortest example is {example}:"))?;
        for event in &cause.example_events {
            let (kind, body) = (Escaped(event.kind.as_bytes()), Escaped(event.body.as_bytes()));
            print(format!("   {:>9}  {kind}: {body}", event.depth))?;
        }
        print(format!("   {:>9}  the crash", cause.example_depth))?;
    }
    let of_all =
        if found.sampled < found.total { format!(", a sample of {}", found.total) } else { String::new() };
    let crashes =
        format!("{} {}{of_all}", found.sampled, if found.sampled == 1 { "crash" } else { "crashes" });
    match found.causes.len() {
        0 => print(format!("\nThe data shows no cause for its {crashes}.")),
        _ => print(format!("\nUnexplained: {} of {crashes}.", found.unexplained)),
    }
}

fn placement(cause: &Cause) -> String {
    let steps = |depths: u32| count(depths.into(), "step");
    let target = if cause.same_target { ", on the same target" } else { "" };
    let span = match cause.events.len() > 1 && cause.span < cause.within {
        true => format!(" and {} of one another", steps(cause.span)),
        false => String::new(),
    };
    format!("Within {} of the crash{span}{target}.", steps(cause.within))
}

/// A sample cannot show that something never happens.
fn percent(share: f64) -> String {
    match 100.0 * share {
        ..0.1 => "under 0.1%".to_owned(),
        percent @ ..10.0 => format!("{percent:.1}%"),
        99.5..100.0 => "over 99%".to_owned(),
        percent => format!("{percent:.0}%"),
    }
}
