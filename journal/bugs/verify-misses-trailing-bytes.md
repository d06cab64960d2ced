# `verify` missed bytes after a file's last frame

- **Found by** a tester of the operator's tools.
- **Showed as** backups that all exited with 1 and pointed to `verify`, which said sound. A slot had gained a byte at its end. A run's file did the same to `verify`.
- **Cause.** `verify` read only the frames that a file's index lists. A backup also compares their sum with the file's length.
- **Fix.** `verify` compares them too, by the same function. If they differ, it judges the whole object as a backup does, since a fence may have refilled a collected slot.
- **Cost.** One more read of 22 bytes for each slot and each file of a run.
- **Test.** `verify_names_a_file_with_bytes_after_its_last_frame`, and `stored/verify_misses_bytes_after_a_slot`.
