# The page counted `opt_pass_crash` as a pass

- **Found by** the tester of the clients.
- **Showed as** "5 of 30" for 35 crashes in 40 runs.
- **Cause.** Any word of a pass outweighed any word of a crash, which was meant for `assertion_passed`. Some forms, such as `errored`, were not listed.
- **Fix.** The later word counts. That alone would have made crashes of `passed_assertion` and `passed_without_errors`, so `assert` always yields, and a denied word does not count.
  That also keeps `not_ok` from being a pass, and `no_errors` from being a crash. It stays a guess from a name, which the lane's label lets the user replace.
- **Test.** `test_the_later_ending_in_a_name_counts_unless_it_is_denied`; the script `page_counts_crashes_as_passes`.
