# A spool showed a loss, and the agent said nothing

**Found by** testers, which are models, and by a reading of the documented limits.

| how it showed | cause | fix | test |
|---|---|---|---|
| The spool went back to an older copy. 100 spooled lines were lost, with exit 0 | The stream's seal lay past the spool's end, and was capped in silence | That is an error unless `--accept-loss` was given since the last stream was opened | `a_spool_that_has_gone_back_behind_its_stream_stops_the_agent` |
| The file `window` was missing, and 17,753 repeats were saved twice | An absent file was made anew, and a bad slot read as empty | Each number of the window must have its slot, in the file or in a segment. Nodes without keys have slots too, so zeroed pages show | `a_window_that_lacks_keys_stops_the_agent` |
| The last record and the newer index were both damaged | Only one index had the record | Both are synced before `spooled` is answered | `a_damaged_last_record_shows_although_either_index_is_damaged_too` |

**Cost.** A wait for `spooled` takes three syncs, where it took two. Zeroed slots do not show for the nodes that 0.10.0 has spooled.

**Wrong guess.** A seal past the spool's end looked like proof by itself. But refusals in a closed tree move the stream's ids to later numbers. So the proof is a number in between that is not gone.

A copy from before the agent's last start [has an entry of its own](spool-goes-back-past-a-start.md).
