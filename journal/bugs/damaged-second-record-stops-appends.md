# A damaged second record stopped a sound tree's appends

- **Found by** the tester of the log's changes, a model.
- **Showed as** `corrupt` for every takeover after one flipped bit in `used-names/NAME`, and for a named stream after one in its copy. `verify` said sound.
- **Cause.** Writers read these as they read primary records, and `verify` never read the first.
- **Fix.** A record that only repeats another is replaced when it is found damaged (`Store::hold`). `verify` names it until then. No cost.
- **Test.** `a_damaged_second_record_of_a_name_is_reported_and_mended_by_its_next_use`; the script `verify_misses_damaged_second_records`.
