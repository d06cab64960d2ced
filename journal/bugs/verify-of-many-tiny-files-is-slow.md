# `verify` of thousands of tiny files takes three minutes

- **Found by** seed 3250400012244, and kept as `many_tiny_files_on_a_slow_store_are_verified_in_time`, which is expected to fail.
- **Trace.** It never stands still. It makes about 17,000 reads of up to 150 ms, mostly 65 to 100 a second: 85 s for the partition's files and tables, 45 s for the levels' tables, and the rest for their rows.
- **Cause.** It reads 4 runs' files, or 8 to 16 of a table's, at once. That bounds its memory where files have their real sizes.
- **Not fixed.** Those limits would have to count bytes and not files, which is speed work. Files this small need settings that only the simulation has.

Seed 3250710007398 showed it again: `verify` took 106 s for about 10,000 such reads.
