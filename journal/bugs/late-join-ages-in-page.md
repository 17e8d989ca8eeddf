# A value from a slow fetch could pass the bound before its page was answered

**Found by** a model-run review of the fix of [slow-fetch-joined-late](slow-fetch-joined-late.md). It was never released.

**Showed as** a value that was over 2 s old within its lookup's deadline of 1.5 s, in the project's tests. With the default deadline, a lookup
just after a suspend got a value from before it.

**Cause.** The value was given as soon as it ended its own round. The page could still wait for another round, or the app could be busy
elsewhere. Its age was also judged on a clock that had stood still.

**Fix.** `Fallbacks` gives it only when no miss of the whole page waits for anything else, and its caller is waiting. Until then the miss seeks
a newer value, from its home too. A value from before a suspend is never used.

**Open.** Such a reply has at least 500 ms to reach its client, which may be less than the rest of its deadline. More is not possible without failing
the lookup. With a 1.1 s backend, a lookup that comes 0.6 s into a fetch has a deadline at 2.1 s. That fetch's value is good until 2 s, and
promise 5 lets no other end before 2.2 s. A client that is held up for longer is the case of [known-R9-slow-reader](known-R9-slow-reader.md).

**Cost.** The lookup fails if its page or app is busy until the value has aged, and the next fetch is too late. In a pool, its home may fetch once more.

**Test.** `LateJoinTest`, `SlowBackendTest.aLateJoinerTakesNoValueThatWouldGrowStaleWhileALaterRoundWaits`, `aValueThatAgedWhileItsPageWaitedIsFetchedAgain` and
`SuspendTest.aResumedServerDoesNotMakeDoWithASlowFetchFromBefore`. `SlowBackendTest.aLateJoinerFailsRatherThanTakeAValueThatEndsBeforeItsDeadline` was expected to fail then, and passes now. The virtual-time tests' judge, which
had held every reply to its deadline, now holds such a miss, and no other, to 500 ms after its reply. It picks those out by its own record of fetches, in `Origin.joinedTooLate`.

**Since then** this mechanism has been [deleted](late-join-arrives-stale.md), because it could give a stale value. That entry names the tests as they are now.
