# A spool went back past a start, and the agent said nothing

**Found by** a tester, which is a model, and kept open by the first fix of [its family](spool-shows-a-loss-in-silence.md).

**How it showed.** A spool was copied, its agent was started again and spooled more lines, and the copy was put back. Those lines were lost, with exit 0.

**Cause.** Each start seals the last stream and opens another. The copy knows only the older stream, which has ended just where the copy says.

**Fix.** The spool notes its open stream, and strikes that note on disk before it seals the stream. A start that still has the note asks whether the stream is sealed. If so, a later copy has run, and the agent stops unless it has `--accept-loss`. The question is a new call, `GET …/streams/{first_id}`. No restore or recovery seals a stream, so neither gives a false alarm.

| other way | why not |
|---|---|
| A seal says whether it is the first | A client or a forwarding node may send it twice, which would stop a sound spool |
| Probe with a batch that has a gap, or an impossible parent | Only the message tells a seal from a restore, and a gap takes 2 s |
| Name each stream after the last one, or go on in the old one | Two copies would share a stream, and its seal would tell one that the other's nodes are its own |
| Look up the key of the first unsaved node | The copy may have none, and another machine may use the key |

**Cost.** A start takes one more call and two more syncs. A copy of an idle spool, as in a machine's image, is the same thing as one that has gone back. So the second agent on it now stops, and so does one whose stream somebody else has sealed.

**What still cannot show.** The later run never reached the cluster, or the tree has gone back behind it too. The copy is from between the note's end and the next stream, from a closed tree, or from 0.10.0. Or the server is of 0.10.0, and lacks the call.

**Wrong guess.** `recover` writes seals, so I first meant to believe only those of streams that it has not ended. But it only copies them.

**Test.** `a_spool_that_has_gone_back_past_a_start_stops_the_agent`.
