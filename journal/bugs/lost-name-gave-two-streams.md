# One name gave two callers two streams

**Found by:** a tester of the core, a model.

**How it showed.** A stream's name was lost while the write of its copy was slow. A second caller wrote both with its own stream, and a job that ran twice saved its nodes twice (`lost_name_gives_two_callers_two_streams`).

**Cause.** The first caller lost the race for the copy, and dropped the result that said so.

**Fix.** The copy decides, since nobody learns a stream before it is there. That also holds for a later caller who finds that the two objects differ.

**Cost.** None.

**Test.** `callers_agree_although_the_name_is_lost_before_its_copy_has_landed`.
