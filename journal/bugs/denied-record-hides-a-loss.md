# A denied record hid the loss of the last slots

**Found by.** A tester of these fixes, a model.

**How it showed.** With the last slots lost and `acks/` denied during the takeover, a tree counted 3 of 6 nodes for good.

**Cause.** To save listings, I had let readers take the store's word that a key of the record is absent.

**Fix.** A listing confirms that. It costs one for each key that a young log has yet to write.

**Tests.** Script `log/denied_record_hides_the_loss_of_the_last_slots`.
