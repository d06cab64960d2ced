# A store that ignored a listing's start ended nodes

- **Found by** a model that checked Rootline against outside services.
- **Showed as** a query node that stopped, and sound tokens refused, after an ordinary restart (`ignored_list_start_ends_nodes`).
- **Cause.** The engine took a listing's first key for the first after its offset.
- **Fix.** The one wrapper that all listings pass drops the keys up to the offset. Refusing such a store at the start would have shut out older Azurites, and any Azure version that ignores `startFrom`.
- **Cost.** On such a store, a listing reads its folder from the start.
- **Test.** `a_listing_starts_after_its_offset_although_the_store_ignores_that`.
