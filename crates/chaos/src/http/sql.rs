//! Words a count by kind in SQL, with windows in place of "preceded by", and reads its answer.

use serde::Deserialize;

use crate::history::Filter;
use crate::questions::{Answer, Counts, Group, Selection};

/// The filter has kinds. Bodies need not be UTF-8, so only their starts can be asked for.
pub fn text(filter: &Filter, selection: &Selection) -> String {
    let starts = filter.starts.as_ref().map(|words| {
        let hex = |word: &String| String::from_iter(word.bytes().map(|byte| format!("{byte:02x}")));
        // No body has four bytes of 255 in a row.
        let range = |word| format!("bytes BETWEEN X'{0}' AND X'{0}ffffffff'", hex(word));
        format!("({})", Vec::from_iter(words.iter().map(range)).join(" OR "))
    });
    let times = [(">=", filter.from_time), ("<=", filter.to_time)];
    let times = times.into_iter().filter_map(|(op, time)| Some(format!("time {op} '{}'::bigint", time?)));
    let mut terms =
        Vec::from_iter([among(filter.kinds.iter().flatten())].into_iter().chain(starts).chain(times));

    let mut rows = selection.under.map_or("events".into(), |top| format!("under({top})"));
    if selection.has_conditions() {
        let conditions = [(&selection.preceded_by, "", "yes"), (&selection.not_preceded_by, "NOT", "no")];
        let (mut nearest, mut earlier) = (String::new(), String::new());
        for (kinds, not, name) in conditions {
            let Some(kinds) = kinds else { continue };
            nearest += &format!(", max(depth) FILTER (WHERE {}) OVER path AS at_{name}", among(kinds));
            earlier += &format!(", lag(at_{name}) OVER path AS before_{name}");
            let within = selection.within.unwrap_or(u32::MAX);
            terms.push(format!("{not} coalesce(depth - before_{name} <= {within}, false)"));
        }
        let kinds = among(kinds(filter, selection));
        rows = format!("(SELECT *{earlier} FROM (SELECT *{nearest} FROM {rows} WHERE {kinds}))");
    }
    format!(
        "SELECT kind, count(*) AS n, min(depth), first_value(id ORDER BY depth, id) FROM {rows} WHERE {} \
         GROUP BY kind ORDER BY n DESC",
        terms.join(" AND ")
    )
}

/// All that the query reads.
pub fn kinds<'a>(filter: &'a Filter, selection: &'a Selection) -> impl Iterator<Item = &'a String> {
    [&filter.kinds, &selection.preceded_by, &selection.not_preceded_by].into_iter().flatten().flatten()
}

fn among<'a>(kinds: impl IntoIterator<Item = &'a String>) -> String {
    format!("kind IN ({})", Vec::from_iter(kinds.into_iter().map(|kind| format!("'{kind}'"))).join(", "))
}

pub fn decode(body: &[u8]) -> anyhow::Result<Answer> {
    #[derive(Deserialize)]
    struct Table {
        rows: Vec<(String, u64, u32, String)>,
        thinned: bool,
    }
    let Table { rows, thinned: false } = serde_json::from_slice(body)? else { return Ok(Answer::Thinned) };
    let group = |(kind, count, depth, id): (_, _, _, String)| {
        anyhow::Ok(Group { kind, body: None, count, shallowest: Some((depth, id.parse()?)), newest: None })
    };
    let groups = rows.into_iter().map(group).collect::<anyhow::Result<Vec<_>>>()?;
    let total = groups.iter().map(|group| group.count).sum();
    Ok(Answer::Counts(Counts { total, total_groups: groups.len() as u64, groups }))
}
