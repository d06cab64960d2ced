# A gateway's page passed for an empty listing

- **Found by** a tester of [the fix for such pages](maintenance-page-fails-appends.md), a model.
- **Showed as** `GET /v1/trees` answering 200 with no trees.
- **Cause.** The store's library parses any XML element as a listing, and one that lacks `Contents` as empty.
- **Fix.** The connector, which every listing passes, takes a reply for a failure unless it names S3's or Azure's root element.
- **Rejected.** Asking for an absent key after an empty listing. Of several stores one may be down, and the listing is then only short.
- **Test.** `stops/maintenance_page_lists_no_trees`.
