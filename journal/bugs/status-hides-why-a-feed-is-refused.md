# `status` did not say why a feed was refused

**Found by** checking what a process says when it finds 0.7.0's triggers. Only the reader's log named the cure.

**Cause.** A report had the feed's age, but not its failure. A relay that had once started passed no failure on.

**Fix.** The condition `feed_failing` carries the reason. After 2 s of failures, a relay gives its reason to each server that has caught up.

**Cost.** A silent feed can now give two notices.

**Tests.** `MirrorTest.aReaderThatHasCaughtUpIsToldWhyTheUpstreamKeepsFailing`, `DatabaseRestoreTest.aDatabaseSourceLendsItsLoginAndAServiceWithNoneShowsTheCure`.
