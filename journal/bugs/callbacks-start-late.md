# In a burst of thousands of callbacks that block, some start past the deadline

**Found by** an independent, model-run test of the Java API.

**Showed as** 3,255 of 5,000 callbacks starting over 600 ms after their lookups, when each waited for one of ten database connections. Of 10,000, 4,276 were failed, as their values had grown too old.

**Cause.** Each callback that blocks needs a thread, and those start one after another, at about 1,500 a second.

**Open.** A `CompletableFuture` cannot be completed without running its stages, and nothing tells in advance which will block. So to be on time, a burst needs a thread for each of its callbacks at once. Starting them faster would only move the line, and would start hundreds for a burst of quick callbacks on a busy machine, where they count as blocked and get stages refused. It was not built. A caller that waits for its future is not affected, and a stage that is given to an executor of the app's does not block.

**Test.** `CallbacksTest.eachOfABurstThatBlocksStartsWithinTheDeadline`, expected to fail.
