# Maintenance page is taken for a damaged marker (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** A node that starts while a gateway answers 200 with a page of its own exits, and advises deleting the sound `stripe` markers.
- **Cause,** as its finder read it. A regression of b989d36. Three equal replies count as damage, whatever they hold.
- **Tried.** Nothing yet.
- **Test.** The script `maintenance_page_is_taken_for_a_damaged_marker` is expected to fail.
