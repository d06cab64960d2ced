//! Stories of closing, pruning and retention policies.

#[path = "../kit/mod.rs"]
mod kit;

mod closing;
mod due_trees;
mod held_policies;
mod late_changes;
mod policies;
mod pruned_answers;
mod pruning;
mod random_policies;
