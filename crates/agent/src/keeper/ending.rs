//! When the agent ends, and with which status.

use std::time::Instant;

use anyhow::{Result, anyhow, bail};
use rootline_protocol::Error;

use super::Keeper;

impl Keeper {
    pub(super) fn is_checked(&self) -> bool {
        self.done.checks == self.wanted_checks
    }

    pub(super) fn is_over(&self, now: Instant) -> bool {
        let has_spooled_all = self.input_outcome.is_some() && self.next_commit.is_none();
        has_spooled_all && (self.has_saved_all() || self.stuck.is_some())
            || self.stop_at.is_some_and(|end| end <= now)
    }

    /// A stop and the end of the input each ask for a check. A spool that has had no node needs no cluster to stop.
    fn has_saved_all(&self) -> bool {
        self.backlog() == 0 && (self.is_checked() || self.spool.next_number == 0 && self.stop_at.is_some())
    }

    fn describe_backlog(&self) -> String {
        let all = format!("{} nodes stay in the spool, for the agent's next start", self.backlog());
        let Some(parent) = self.parked.oldest_missed() else { return all };
        format!(
            "{all}. {} wait for parents that the tree lacks, such as {parent:?}; --refuse-overdue gives those up",
            self.parked.len()
        )
    }

    /// What the exit status must report, since no wait has.
    fn unreported(&self) -> Vec<String> {
        let (refused, untold) = (self.metrics.refused.get(), self.metrics.untold.get());
        let mut findings = Vec::new();
        if untold > 0 || self.is_pipe && refused > 0 {
            let cause = self.first_cause.as_deref().unwrap_or("an earlier run did not report them");
            let path = self.refusals.path.display();
            findings.push(format!("some lines are not saved: {cause}. Refused lines are in {path}"));
        }
        let missing: u64 = self.missing.iter().map(|numbers| numbers.end - numbers.start).sum();
        if missing > 0 {
            findings.push(format!(
                "the tree has gone back, as after a restore, and up to {missing} lines that it had saved were not sent again"
            ));
        }
        findings
    }

    pub(super) fn end(&mut self) -> Result<()> {
        let is_spooled = self.commit().is_ok() && self.queue.is_empty();
        let (mut findings, backlog) = (self.unreported(), self.describe_backlog());
        self.refusals.mark_told();
        let is_read =
            self.input_outcome.is_some() || self.accepted_connections == Some(self.read_connections);
        if !is_spooled || !is_read {
            findings.push(
                "stopped while writers were blocked, so they must send their unconfirmed lines again".into(),
            );
        }
        if !findings.is_empty() {
            findings.extend(self.stuck.take().map(|error| error.message));
            findings.extend((self.backlog() > 0).then_some(backlog));
            bail!(findings.join(". "));
        }
        self.input_outcome.take().transpose()?;
        match self.stuck.take() {
            Some(error) if self.backlog() > 0 => Err(anyhow!(error).context(backlog)),
            Some(error) => Err(error.into()),
            None if self.has_saved_all() => Ok(()),
            None if self.backlog() > 0 => Err(Error::unavailable(backlog).into()),
            None => {
                Err(Error::unavailable("the cluster has not confirmed that it still has the saved nodes")
                    .into())
            }
        }
    }
}
