# A repeated close carried out a drop that had been refused

**Found by** a model that tested the [punch card](../punch-card.md), before any release had it.

**How it showed.** On a full store, a drop lost against a close, and got 409. The same close was later sent again, and deleted the tree.

**Cause.** After a change, a node looks for a drop on the card that the change has come too late for. It looked for the revision before the tree's last change, also when its own call had changed nothing. The void pattern stays on the card for as long as the store is full.

**Fix.** It looks only for the revision that its own swap has replaced.

**Cost.** A change may land, and its call fail before it has read the card. Its repeat then no longer finishes a drop that had won. That tree is `corrupt` until it is dropped again, as when the node is killed there. Nothing on the card tells the two cases apart, and only this side deletes nothing in doubt.

**Test.** `retention/refused_drop_takes_effect_at_a_repeated_close`, by hand. It still needs a quick one that CI runs.
