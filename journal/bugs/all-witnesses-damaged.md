# With every witness damaged, appends stalled for good

- **Found by** a developer, a model, who tested a tester's lead.
- **Showed as** nodes that said for over 90 s that the store garbles its reads.
- **Cause.** Bad bytes count as damage only while another object reads well, and only witnesses served as those. So no node exited, and none wrote a sound one.
- **Fix.** For a witness or a birth, the roster serves too. Other objects keep the stricter rule, since their damage can lead to giving data up.
- **Test.** The script `log/all_witnesses_are_damaged`.
