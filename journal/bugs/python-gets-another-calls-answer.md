# A Python call gets another call's answer

**Found by:** a tester of the clients, a model.

**How it showed.** After one 103 from a proxy, 7 of 7 look-ups gave the previous key's id.

**Cause.** `http.client` passes over the status 100 only. Any other interim reply counted as read, so its connection was used again. Reading its source against RFC 9112 showed four more ways: a bad chunk size also marks a reply as read, two lengths or a length beside a coding are accepted, and bytes behind a reply vanish with its buffer.

**Fix.** `responses.py` passes over interim replies, and refuses a reply whose end is in doubt. A connection is used again only if its request was sent whole, no read failed, and nothing came behind the reply.

**Cost.** A reply with both a length and chunks is now a failure.

**Tests.** `test_replies.py`, of whose 15 cases 0.8.0 fails 14. The script is `interim_reply_gives_another_keys_path`.

**On the way.** urllib3 parses with `http.client`, and [logs through the clock of the program](../python-as-a-guest.md). h11 is strict, but copies each body, which now goes from the socket straight into the memory of Arrow, and would be a second dependency. Neither was built.
