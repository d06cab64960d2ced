# Offers of one record waited in line

**Found by** the tester of [the record of a log's end](last-slots-lost-with-their-owner.md), whose fix had caused it.

**It showed** on a store that takes one write a second to a name. Forty callers of one named stream were answered 1.1 s apart, the last after 44 s. So were the takeovers of a tree's partitions after an upgrade.

**Cause.** `offer_record` waited for its turn at the name, and then wrote on the reading from before the wait. Each loser used up a turn for a write that had to fail.

**Fix.** An offer that has had to wait gives up, and its caller reads again, as `swap` does. Only a record that the caller wrote last waits and writes, since an owner would otherwise read its log's end before every acknowledgement.

**Cost.** One more read for such an offer.

**Tests.** The scripts `callers_of_one_name_wait_in_line` and `upgrade_takes_partitions_over_in_line`.
