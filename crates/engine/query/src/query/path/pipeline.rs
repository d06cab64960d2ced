//! Makes the parts of a list of steps, in order: many are loaded at once, and a few encoded.
//!
//! All but the steps can be dropped at any time and made again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::time::{Instant, sleep_until};

use super::Question;
use super::load::{self, Loaded};
use super::part::Part;
use super::step::{Source, Step};
use crate::admission::{Need, ReadAhead};
use crate::format::names::Folder;
use crate::query::allowance::Allowance;
use crate::query::by_cell;

/// Memory is the real bound on loads.
const LOADS_AHEAD: usize = 512;
const PARTS_AHEAD: usize = 2;

pub struct Pipeline {
    question: Arc<Question>,
    steps: VecDeque<Step>,
    pub read_ahead: Arc<ReadAhead>,
    /// Of the steps up to the first forgotten one.
    parts: Option<BoxStream<'static, Result<Option<Part>>>>,
}

impl Pipeline {
    pub fn new(question: &Arc<Question>, steps: Vec<Step>) -> Self {
        let read_ahead = question.admission.read_ahead(Need::Read);
        Pipeline { question: question.clone(), steps: steps.into(), read_ahead, parts: None }
    }

    /// Loads the first step, and more until the room is full or `longest` has passed. Says whether that was
    /// all, so that the parts need no more reads.
    pub async fn preload(&mut self, longest: Duration) -> Result<bool> {
        let (deadline, mut loaded) = (Instant::now() + longest, Vec::new());
        self.recall_first().await?;
        let mut loads = self.loads().await;
        loop {
            let next = tokio::select! {
                biased;
                next = loads.try_next() => next?,
                _ = self.read_ahead.filled.wait(), if !loaded.is_empty() => None,
                () = sleep_until(deadline), if !loaded.is_empty() => None,
            };
            match next {
                Some(Loaded::Unusable) => {
                    // Starts anew, since only a query that holds nothing may wait for others.
                    let position = std::mem::take(&mut loaded).len();
                    drop(loads);
                    self.resolve_again(position).await?;
                    loads = self.loads().await;
                }
                Some(next) => loaded.push(next),
                None => break,
            }
        }
        let is_held = |loaded: &Loaded| !matches!(loaded, Loaded::InCache(_));
        let is_all = loaded.len() == self.steps.len() && loaded.iter().all(is_held);
        if !self.steps.is_empty() {
            self.parts = Some(self.encode(stream::iter(loaded).map(Ok).chain(loads).boxed()));
        }
        Ok(is_all)
    }

    /// The first step's part. It must be followed by [`Self::pop`] or [`Self::drop_parts`]. Safe to cancel.
    #[boxed]
    pub async fn first_part(&mut self) -> Result<Option<Part>> {
        while !self.steps.is_empty() {
            if self.parts.is_none() {
                self.recall_first().await?;
                let loads = self.loads().await;
                self.parts = Some(self.encode(loads));
            }
            match self.parts.as_mut().expect("just made").try_next().await? {
                Some(Some(part)) => return Ok(Some(part)),
                Some(None) => {
                    self.drop_parts();
                    self.resolve_again(0).await?;
                }
                None => self.drop_parts(),
            }
        }
        Ok(None)
    }

    pub fn first_step(&self) -> &Step {
        &self.steps[0]
    }

    pub fn pop(&mut self) -> Step {
        self.steps.pop_front().expect("a part has its step")
    }

    /// Frees all that was read ahead.
    pub fn drop_parts(&mut self) {
        self.parts = None;
    }

    /// Frees the memory of all steps but the first.
    pub fn forget_later_steps(&mut self) {
        self.drop_parts();
        let mut later = Vec::new();
        for step in self.steps.split_off(self.steps.len().min(1)) {
            step.forget_into(&mut later, self.question.recalled_bytes());
        }
        self.steps.extend(later);
    }

    async fn recall_first(&mut self) -> Result<()> {
        match self.steps.front() {
            Some(Step { source: Source::Forgotten { .. }, .. }) => Box::pin(self.resolve_again(0)).await,
            _ => Ok(()),
        }
    }

    /// Replaces a step that is forgotten, or whose span, page or segment cannot be used. Its ids were proven, and never change.
    #[boxed]
    async fn resolve_again(&mut self, position: usize) -> Result<()> {
        let (Step { depths, source }, allowance) = (self.steps[position].clone(), Allowance::admitted());
        let (path, trace) = (self.question.path(&allowance), &self.question.trace);
        let pieces = match source {
            Source::Pages { chains, .. } => {
                let files = Vec::from_iter(chains.iter().map(|chain| chain.page.address.file));
                by_cell::resolve_without(path, &files, depths, trace).await?
            }
            Source::Span(span) if matches!(span.folder, Folder::Runs(_)) => {
                by_cell::resolve_without(path, &[span.body.file], depths, trace).await?
            }
            Source::Span(_) => path.resolve_without_spans(depths, trace.clone()).await?,
            _ => Box::pin(path.resolve(depths, trace)).await?,
        };
        let mut later = self.steps.split_off(position);
        later.pop_front();
        self.steps.extend(Step::of_pieces(&self.question, pieces).into_iter().chain(later));
        Ok(())
    }

    /// A query that is not admitted yet may be refused while it waits here for memory.
    #[boxed]
    async fn loads(&mut self) -> BoxStream<'static, Result<Loaded>> {
        let is_known = |step: &&Step| !matches!(step.source, Source::Forgotten { .. });
        let steps: Vec<Step> = self.steps.iter().take_while(is_known).cloned().collect();
        let (question, read_ahead) = (self.question.clone(), self.read_ahead.clone());
        let mut reads = stream::iter(steps)
            .enumerate()
            .then(move |(at, step)| load::prepare(question.clone(), read_ahead.clone(), step, at == 0))
            .boxed();
        let first = self.question.admission.admit_after(reads.next()).await;
        stream::iter(first).chain(reads).buffered(LOADS_AHEAD).boxed()
    }

    fn encode(&self, loads: BoxStream<'static, Result<Loaded>>) -> BoxStream<'static, Result<Option<Part>>> {
        let question = self.question.clone();
        loads.map_ok(move |loaded| load::finish(question.clone(), loaded)).try_buffered(PARTS_AHEAD).boxed()
    }
}
