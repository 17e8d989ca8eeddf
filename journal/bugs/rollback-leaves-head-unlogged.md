# After a rollback to 0.7.0, a crash of PostgreSQL stopped the feed for good

**Found by** an independent, model-run test of upgrades. It was never released.

**Showed as** a feed that stayed down after the crash, until its SQL was run again. No answer was wrong.

**Cause.** The changelog's rollback made only the change table logged again. Its `_head` table stayed unlogged, so a crash emptied it, and 0.7.0's readers do not put that row back.

**Fix.** The rollback's step names `NAME_head` and `tailblame_partitions.log` too.

**Test.** None in the project, since only the instructions changed, and the fault needs the programs of 0.7.0.
