# Delete markers stopped backups, old tokens and the emptying of dropped trees

**Found by** a check against outside services, by a model.

**How it showed.** On MinIO with versions, 300,000 markers in one log stopped a backup and a token.

**Cause.** All the store's pages up to the next 1,000 keys shared one deadline of 7 s, and a retry began again.

**Fix.** The HTTP client tells the engine when it asks for a next page, which the library's stream does not show. Each page then has a deadline of its own.

**Cost.** Such calls take as long as the store needs. A page that fails is [asked for again](one-error-fails-a-long-listing.md).

**Tests.** `a_listing_lasts_for_as_long_as_pages_come`; the script `delete_markers_stop_backups`. It was not run on MinIO again.
