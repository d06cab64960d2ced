# One reader's unions get appends refused

**Found by:** the tester of the front door, a model.

**How it showed.** While one reader sent large unions, another caller's appends got 429.

**Cause.** A union's body was charged sixteen times over to the pool of appends.

**Fix.** It is charged to the query's own place, before it is read, and shrinks to its size once parsed.

**Cost.** A body of 4 MiB takes 129 of a caller's places for queries while it is read.

**Test.** `a_unions_body_takes_no_room_from_appends`; the script `unions_take_the_room_of_appends`.
