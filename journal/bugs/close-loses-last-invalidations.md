# A job that closed its cache lost its last invalidations

**Found by** an independent, model-run test of the embedded API. A job invalidated 50,000 keys and closed, and its peers went on serving up to 428 of 500 sampled keys.

**Cause.** Closing only queued the last frames, and then closed the links with their backlog. Nobody was left to send them again, and nothing was logged.

**Fix.** A clean stop waits until its peers have shown that they have heard its log, and warns if none has. See [how a drop travels](../drop-travel.md).

**Cost.** About 30 ms for a stop, and up to 10 s while peers are silent.

**Test.** `DropDeliveryTest.aStoppingServerWaitsUntilItsDropsAreHeard` and `aJobThatStopsBeforeItHasMetItsPeersWaitsForThem`.
