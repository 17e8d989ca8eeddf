# A bulk of drops turned the pool off

**Found by** an independent, model-run test of the core.

**Showed as** about 1,470 fetches of unchanged keys and 430 failed pages on the other servers, after 80,000 drops on one.

**Cause.** Past 65,536 drops in 3 s, a server took every key to have just been dropped, so each miss went to the backend. Peers did the same with the drops that they were told of.

**Fix.** A peer's drop [never sends a miss past the pool](drop-misses-other-servers.md). The drops that a bulk pushes out of the table go into a filter of 4 MB, which few other keys match.

**Tried and failed.** The first form of acknowledged drops stopped sending to a peer that was slow to answer. The log then wrapped, and that peer gave up all its entries: 1,889 pages failed in one run with 60,000 drops. Sending now goes on, and only frames that were lost are taken from the log.

**Cost.** After 200,000 drops in 3 s, about a sixth of the dropping server's misses skip the pool for 2 s.

**Test.** `DropNewsTest.aBulkOfDropsLeavesOtherKeysToThePool` and `aServerThatIsOnlyHeldUpThroughABurstKeepsItsEntries`.
