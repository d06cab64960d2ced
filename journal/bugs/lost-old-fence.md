# A lost old fence voided tokens

- **Found by** the tester of the core's record of calls, a model, and a review of the code by a model.
- **Showed as** a final `bad_request` for a token, a refused backup and a query node that stopped.
- **Cause.** An old slot's epoch was taken from the next stored fence, with no check that the fences follow one another.
- **Fix.** The manifest stands in for the last merged fence. Before a token or a backup is refused, the fences around its ends are checked, and a break gives `corrupt`.
- **Cost.** A listing of each log's fences before such a refusal.
- **Test.** `a_reader_goes_on_after_the_loss_of_the_last_merged_fence`, `a_lost_fence_makes_a_token_corrupt_until_it_is_put_back_and_never_lost`; the scripts `lost_old_fence_voids_tokens` and `lost_fence_refuses_tokens_and_backups`.
- **Since.** [An old view, and `verify`.](lost-fence-between-others.md)
