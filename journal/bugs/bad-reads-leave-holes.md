# Garbled reads left holes in the levels

- **Found by** the tester of the core, a model.
- **Showed as** no spans for 100,000 nodes, no lag, and `verify` reporting damage, after 5 s of garbled reads on a compact node.
- **Cause.** Ten bad reads in a row, which take milliseconds, counted as damage, and builders pass over damage for good.
- **Fix.** In one place, `store/suspects.rs`: a builder's read fails its job until the object has gone on failing for five minutes. The lag shows meanwhile. Equal bytes in each read would be no
  proof, since a fault may zero them all.
- **Cost.** A really damaged object holds its tree's levels up for five minutes, in which the job is tried again and again.
- **Later.** Reads that stayed garbled for longer still left holes, until builders [came back to them](builder-skips-a-file-that-comes-back.md).
- **Test.** `a_spell_of_garbled_reads_leaves_no_hole_in_the_levels`; the script `bad_reads_leave_holes_in_the_levels`.
