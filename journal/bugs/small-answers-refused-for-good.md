# Answers within the limit got a final 413

**Found by:** the tester of questions, a model.

**How it showed.** Counts and outcomes that fit were refused once they had `preceded_by`. A union that fit was refused once `last` made it smaller.

**Cause.** Both charged the answer for what was no part of it. The census is only a shortcut, and stayed charged even when it was thrown away. A union charged a span's head for each range of depths at which a path used it.

**Fix.** A census takes only spare memory, does not count towards the limit, and is dropped as soon as its question's answer needs the room. A union keeps each span once, with the set of depths that are wanted.

**Cost.** A question that has dropped its census goes on more slowly.

**Tests.** The scripts `preceded_by_refuses_small_answer` and `union_with_last_refused_for_good`.
