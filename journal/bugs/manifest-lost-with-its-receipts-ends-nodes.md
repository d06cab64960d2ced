# The loss of a manifest with all its receipts ended nodes

- **Found by** a model, as a suspicion in the known issues. A story confirmed it.
- **Cause.** A node tells a manifest that is lost alone from a rollback by a receipt and by the last piece. With no receipt it stopped, although the record of the first commit shows as much.
- **Fix.** That record stands in for a receipt. Like one, it can land late in an older copy, which then lacks the last piece.
- **Left.** If that record is lost too, nodes stop. Nothing of the partition is left then.
- **Test.** `shared_logs::a_manifest_that_is_lost_with_all_its_receipts_stops_no_node`.
