# A spool showed a loss, and the agent said nothing

**Found by** testers, which are models, and by a reading of the documented limits.

| how it showed | cause | fix | test |
|---|---|---|---|
| The spool went back to an older copy. 100 spooled lines were lost, with exit 0 | The stream's seal lay past the spool's end, and was capped in silence | That is an error unless `--accept-loss` was given since the last stream was opened | `a_spool_that_has_gone_back_behind_its_stream_stops_the_agent` |
| The file `window` was missing, and 17,753 repeats were saved twice | An absent file was made anew, and a bad slot read as empty | Each number of the window must have its slot, in the file or in a segment. Nodes without keys have slots too, so zeroed pages show | `a_window_that_lacks_keys_stops_the_agent` |
| The last record and the newer index were both damaged | Only one index had the record | Both are synced before `spooled` is answered | `a_damaged_last_record_shows_although_either_index_is_damaged_too` |

**Cost.** A wait for `spooled` takes three syncs, where it took two. Zeroed slots do not show for the nodes that 0.10.0 has spooled.

**Wrong guess.** A seal past the spool's end looked like proof by itself. But refusals in a closed tree move the stream's ids to later numbers. So the proof is a number in between that is not gone.

## Still open

A copy from before the agent's last start names a stream that has ended just where the copy says. `tests/repro/agent/spool_goes_back_past_a_restart.py` shows that. These ways were worked out against the server's code, and none was built:

| way | why not |
|---|---|
| Name each stream after the spool and a count, or open the next one ahead | Two copies of an idle spool, as in a machine's image, would share a stream. Its seal would then tell one that the other's nodes are its own: a new silent loss |
| Note that the stream is about to be sealed, and take an earlier seal as proof of a later run | This is the one to try. But a seal does not say whether it is the first. A batch with a gap does, after 2 s at every start, and only its message tells a seal from a restore. It needs a call that reads a stream's state |
| Look up the key of the first unsaved node | The copy may have none, and another machine may use the key |
