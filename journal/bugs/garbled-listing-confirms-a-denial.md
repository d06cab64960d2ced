# A garbled listing confirmed a denial, and a node exited

- **Found by** a tester, a model, who saw it once under denied reads and garbled listings. The simulation had never garbled a listing.
- **Cause.** A slot is lost if reads miss it and a later listing lacks it. Listings have no checksum, so one flipped bit in each copy's name was enough. The tester's run is gone, so this is the likeliest cause and not a proven one.
- **Fix.** A node looks three times before it stops for a slot. A manifest and a witness already need three listings.
- **Not chosen.** To repeat every listing that confirms an absence. Many lie on the path of queries, which read the manifest afterwards anyway.
- **What no fix can do.** If every listing garbles the name, the replies are those of a store that has lost the slot.
- **Cost.** A node that must stop takes a few more rounds to do so, and confirms nothing meanwhile.
- **Tests.** `no_node_stops_for_a_denied_slot_that_a_few_garbled_listings_lack`. `…_that_every_listing_garbles` is expected to fail.
