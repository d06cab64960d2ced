//! Right answers about a campaign's bugs, each of which a lie can change.

use xxhash_rust::xxh3::xxh3_64;

use super::across::{ask, ok};
use super::story::*;
use crate::campaign::{PLANTED, RUN_NODES, SUFFIX, events, fault_text, text_of};
use crate::content::{Batch, Id};
use crate::history::Call;
use crate::questions::{Answer, Cause, Causes, Counts, Group, Question};

const IDS: std::ops::Range<Id> = 1600..9600;

/// The depth, node and body of each event with this text.
fn with_text(text: &str) -> Vec<(u32, Id, String)> {
    let all =
        IDS.flat_map(|id| events(&format!("{TREE}{SUFFIX}"), id).into_iter().map(move |it| (id, it.body)));
    let own = all.filter(|(_, body)| text_of(body) == text);
    own.map(|(id, body)| ((id % RUN_NODES) as u32, id, String::from_utf8(body).unwrap())).collect()
}

fn in_a_campaign(s: &mut Story, question: Question, answer: Answer) -> &mut Story {
    s.suffix = SUFFIX;
    let parents = IDS.map(|id| (id % RUN_NODES > 0).then_some(id - 1)).collect();
    s.call(Call::Create { partitions: 1 }, DONE).call(Call::Open, id(IDS.start));
    s.call(Call::Append(Batch { parents, ..batch(IDS, None) }), DONE);
    s.call(ask(question), ok(answer)).call(Call::Drop, DONE).suffix = "";
    s
}

pub fn bugs(s: &mut Story, change: fn(&mut [Group])) -> &mut Story {
    let group = |text: &str| {
        let crashes = Vec::from_iter(with_text(text).into_iter().map(|(depth, id, _)| (depth, id)));
        let (count, shallowest) = (crashes.len() as u64, crashes.into_iter().min().unwrap());
        Group {
            kind: "crash".into(),
            body: Some(xxh3_64(text.as_bytes())),
            count,
            shallowest: Some(shallowest),
            newest: Some(shallowest.1),
        }
    };
    let mut groups = [PLANTED[0].0, PLANTED[1].0, "timeout in step N"].map(group);
    groups.sort_by_key(|group| std::cmp::Reverse(group.count));
    change(&mut groups);
    let counts =
        Counts { total: groups.iter().map(|it| it.count).sum(), total_groups: 3, groups: groups.into() };
    in_a_campaign(s, Question::Signatures, Answer::Bugs { counts, names: Vec::new() })
}

pub fn causes(s: &mut Story, change: fn(&mut Causes)) -> &mut Story {
    let (text, needs) = PLANTED[0];
    let (crashes, events) = (with_text(text), Vec::from_iter(needs.iter().map(|fault| fault_text(fault))));
    let (total, (example_depth, example, _)) = (crashes.len(), crashes[0].clone());
    let faults = events.iter().flat_map(|event| with_text(event));
    let example_events = faults.filter(|(_, id, _)| id / RUN_NODES == example / RUN_NODES).collect();
    let cause = Cause { events, crashes: total, example: Some(example), example_depth, example_events };
    let mut causes = Causes { total, sampled: total, unexplained: 0, causes: vec![cause] };
    change(&mut causes);
    in_a_campaign(s, Question::Causes { signature: "s".into(), text: text.into() }, Answer::Causes(causes))
}
