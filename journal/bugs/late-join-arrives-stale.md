# A reply that came within its deadline was 2.2 s stale

**Found by** an independent, model-run test of the promises.

**Showed as** a stale reply under a deadline of 1.5 s. The lookup had joined a 1.35 s fetch late, and its reply took 0.9 s to reach the client.

**Cause.** A miss with no time for a second fetch [made do with the first one's value](slow-fetch-joined-late.md), if that would stay fresh for
500 ms more. Nothing holds a reply to 500 ms. Its only limit is the deadline.

**Fix.** `Fallbacks` is deleted, with the five hooks that fed it. Every value now stays fresh until its lookup's deadline. That also covers a value
that a 0.6.0 home offers on the old terms: the asker refuses it. The judge of the virtual-time tests has lost its exception for these misses.

**Cost.** Such a lookup fails. That needs a fetch of over about 0.92 s, and so a deadline of over 1 s, and a key that no feed vouches for. With a
deadline of 1.5 s and no feed, no lookup of a hot key fails at a 900 ms backend, and a third do at a 1.1 s one (51 of 150 on a real server). That is the earlier bug, open again. With a feed, none
fails at either. Promise 5 rules out a second fetch beside the first on one server. A peer could make it, as for a fresh read, but that is not built.

**Test.** `SlowBackendTest.aLateJoinerFailsRatherThanTakeAValueThatEndsBeforeItsDeadline`, alone and pooled, and
`LateJoinTest.anAppThatIsAlreadyWaitingGetsTheNextFetchsValue`. `aLookupThatJoinsAFetchLateIsServedIfTheFeedVouchesOrASecondFetchFits` bounds the cost.
