# A gap in a log read as its end

- **Found by** the project's own journal.
- **Showed as** short counts with status 200, after which the next owner overwrote the two sound slots behind the gap.
- **Cause.** A slot past the end counted as a stray unless something proved otherwise. A busy log's slots had no voucher, and a witness that was deleted after a week voided the others'.
- **Fix.** The burden of proof is reversed: see [strays-and-holes.md](../strays-and-holes.md).
- **Cost.** After a failover with no failed request and a loss of under 4 s, a busy log needed `verify --repair`, until [the record of its end](last-slots-lost-with-their-owner.md) came before each acknowledgement.
- **Test.** `a_gap_near_a_busy_logs_end_gives_corrupt_and_costs_no_later_slot`; the scripts `gap_in_busy_log_reads_as_its_end` and `old_log_with_a_gap_reads_as_its_end`.
