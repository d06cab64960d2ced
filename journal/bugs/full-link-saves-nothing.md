# On a full link, all commits timed out together

- **Found by** the tester of the core's record, a model.
- **Showed as** 64 writers that saved nothing over a link of 8 MB/s, which stayed full (`full_ingest_link_saves_nothing`).
- **Cause.** Every partition sent its slot at once, and each was given up after 7 s however well its bytes were moving. The owner then dropped its queue, and the writers sent it all again.
- **Fix**, in `store/traffic`:
  - A large commit that has met no failure is not given up while the store answers other requests. An upload's progress cannot be seen through `object_store`, so that stands for it.
  - Large commits have a width of their own, which halves when one takes over 4 s. The jobs' width would not do: it falls at 0.4 s, so a few slow keys would make all partitions take turns.
  - Copies of such a commit [are few](unanswered-commit.md). Their credit alone, 250 kB/s, would fill a slow link.
  - A partition whose full slot has waited 5 s refuses appends with 429.
- **Cost.** If only a commit's own connections are dead, it waits longer than 7 s for its next copy. A slot of 8 MiB still cannot pass a link of under 30 kB/s.
- **Tests.** `commits_that_offer_more_than_the_link_carries_all_finish_and_waste_little`, and `a_large_commit_is_given_up_in_time_if_the_store_answers_nothing` for what must stay.
