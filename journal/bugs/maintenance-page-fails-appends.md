# A gateway's page under a running cluster gave `corrupt`

- **Found by** a tester of the fixes, a model.
- **Showed as** appends that were refused for good, with a sound descriptor called damaged, while a gateway answered 200 with HTML.
- **Cause.** [The earlier fix](maintenance-page-is-taken-for-a-damaged-marker.md) covered only the markers. For other objects, ten bad reads were damage whoever sent them.
- **Fix.** Before the tenth read, the same store must say that it lacks a key which nothing writes. After the tenth would be too late: an outage could end between the two.
- **Cost.** One more read for each verdict of damage.
- **Not covered.** A gateway that answers writes with 200 and an ETag cannot be told from a store that loses them.
- **Test.** `stops/maintenance_page_fails_appends_for_good`.
