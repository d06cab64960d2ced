# Patterns of the punch card overlapped

**Found by** `a_card_shows_the_drops_that_were_punched_and_no_other`, before any release had the card.

**Cause.** A pattern's picks were XXH3 of the incarnation and the revision, with the pick's number as the seed. For 16 bytes, XXH3 adds the seed to one half and takes it from the other. So nearby inputs shared their picks, and a card could show a drop that nobody had made.

**Fix.** The number is a part of the input.
