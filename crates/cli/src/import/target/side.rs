//! The nodes of a plan or of its target, as far as they can be paired.

/// The history of a node of the target that is like none of the plan's. It stands for all such children of its parent.
pub const STRANGE: u32 = u32::MAX;

/// Numbered from 0, each after its parent.
#[derive(Default)]
pub struct Side {
    parents: Vec<Option<u32>>,
    histories: Vec<u32>,
}

impl Side {
    /// Returns the node's number.
    pub fn push(&mut self, parent: Option<u32>, history: u32) -> u32 {
        self.parents.push(parent);
        self.histories.push(history);
        self.count() - 1
    }

    pub fn count(&self) -> u32 {
        self.histories.len() as u32
    }

    pub fn parent(&self, node: u32) -> Option<u32> {
        self.parents[node as usize]
    }

    pub fn history(&self, node: u32) -> u32 {
        self.histories[node as usize]
    }

    pub fn roots(&self) -> impl Iterator<Item = u32> {
        (0..self.count()).filter(|&node| self.parent(node).is_none())
    }

    /// For each node, whether it or a node below it `is_sought`.
    pub fn leading_to(&self, is_sought: impl Fn(u32) -> bool) -> Vec<bool> {
        let mut leads = Vec::from_iter((0..self.count()).map(is_sought));
        for node in (0..self.count()).rev() {
            if let Some(parent) = self.parent(node) {
                leads[parent as usize] |= leads[node as usize];
            }
        }
        leads
    }
}

/// Leads from each node of a side to its children.
pub struct Families<'a> {
    pub side: &'a Side,
    /// By parent, and then by history.
    nodes: Vec<u32>,
    /// Where the roots begin in `nodes`, and then each node's children.
    starts: Vec<u32>,
}

fn family(parent: Option<u32>) -> usize {
    parent.map_or(0, |parent| parent as usize + 1)
}

impl<'a> Families<'a> {
    pub fn of(side: &'a Side) -> Families<'a> {
        let (mut nodes, mut starts) = (Vec::from_iter(0..side.count()), Vec::new());
        nodes.sort_unstable_by_key(|&node| (side.parent(node), side.history(node), node));
        for (place, &node) in (0..).zip(&nodes) {
            starts.resize(family(side.parent(node)) + 1, place);
        }
        starts.resize(nodes.len() + 2, side.count());
        Families { side, nodes, starts }
    }

    fn children(&self, parent: Option<u32>) -> &[u32] {
        &self.nodes[self.starts[family(parent)] as usize..self.starts[family(parent) + 1] as usize]
    }

    /// For each history among the children of `parent`: those that have it, and those of `others_parent` that have it.
    pub fn twins<'b>(
        &'b self,
        parent: Option<u32>,
        others: &'b Families<'b>,
        others_parent: Option<u32>,
    ) -> impl Iterator<Item = (&'b [u32], &'b [u32])> {
        let all = others.children(others_parent);
        self.children(parent).chunk_by(|&a, &b| self.side.history(a) == self.side.history(b)).map(
            move |twins| {
                let history = self.side.history(twins[0]);
                let rest = &all[all.partition_point(|&other| others.side.history(other) < history)..];
                (twins, &rest[..rest.partition_point(|&other| others.side.history(other) == history)])
            },
        )
    }
}
