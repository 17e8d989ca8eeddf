# An instance served the old value while its own commit's reply was held up

**Found by** an independent, model-run test of [Spring's puts](../spring-puts.md). No release had it.

**Showed as** 63 of 77 reads old on the writer's instance, while the reply to its `COMMIT` stalled for 15 s. The other instance had none.

**Cause.** An instance passes over its own signed rows, since it drops their keys itself after the commit. But it does that only once the reply has come.

**Fix.** From the start of a commit until the transaction ends, those keys are dropped every second.

**Cost.** A timer for each transaction that sends a signed row. A put is not kept if its commit takes over a second.

**Test.** `PutsTest.anInstanceSeesItsOwnWriteWhileTheCommitsReplyIsHeldUp`.
