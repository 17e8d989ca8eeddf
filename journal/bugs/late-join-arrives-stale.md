# A reply that came within its deadline was 2.2 s stale

**Found by** an independent, model-run test of the promises.

**Showed as** a stale reply under a deadline of 1.5 s. The lookup had joined a 1.35 s fetch late, and its reply took 0.9 s to reach the client.

**Cause.** A miss with no time for a second fetch [made do with the first one's value](slow-fetch-joined-late.md), if that would stay fresh for
500 ms more. Nothing holds a reply to 500 ms. Its only limit is the deadline.

**Fix.** `Fallbacks` is deleted, with the five hooks that fed it. Every value now stays fresh until its lookup's deadline. That also covers a value
that a 0.6.0 home offers on the old terms: the asker refuses it. The judge of the virtual-time tests has lost its exception for these misses.

**Cost.** Such a lookup fails. That needs a fetch of over about 0.92 s, and so a deadline of over 1 s, and a key that no feed vouches for. With a
deadline of 1.5 s and no feed, no lookup of a hot key fails at a 900 ms backend, and a third do at a 1.1 s one (51 of 150 on a real server). That is the earlier bug, open again. With a feed, none
fails at either. Promise 5 rules out a second fetch beside the first on one server.

**Test.** `SlowBackendTest.aLateJoinerTakesNoValueThatEndsBeforeItsDeadline`, alone and pooled, and
`LateJoinTest.anAppThatIsAlreadyWaitingGetsTheNextFetchsValue`. `aLookupThatJoinsAFetchLateIsServedIfTheFeedVouchesOrASecondFetchFits` bounds the cost.

**Since then** a home declines such a lookup, and [the key's next home fetches](../miss-path.md). On three real servers, failures fell from 94 of 300 to none, and fetches rose from 19 to 30.
The homes' fetches can still fall into step and leave a gap. In virtual time three servers failed none of 900 lookups at 1.1 s, 6 at 1.2 s and 57 at 1.3 s.

**One server cannot do it.** Take a fetch of 1.1 s and a deadline of 1.5 s.

1. A reply to a lookup made at *t* may reach its client as late as *t* + 1.5 s, and the server cannot tell when it does.
2. With no feed, a write may have been acknowledged just after any fetch began. So the lookup needs a fetch that began after *t* − 0.5 s.
3. To end by the deadline, that fetch must begin before *t* + 0.4 s.
4. Promise 5 puts 1.1 s between the beginnings of a key's fetches. So for 0.2 s in every 1.1 s, no fetch begins in that 0.9 s.

At least 18% of evenly spread lookups must therefore fail, whenever the server fetches. The margin that lets a failure arrive in time makes that 33%. Only giving up the first step would help, and that is this bug.
A feed, a peer or a `max_staleness` of 3 s avoids the failures.

**In a pool, two causes were left.** A lookup that every home had declined never asked again, though one began a new enough fetch moments later. It now asks them once more when it is overdue.
And a fetch that had run past the usual time was guessed to take 75% of the deadline, so a home accepted lookups that its next fetch could not serve. The guess is now 90%, which costs a few more fetches at a cold start.
Three servers at 1.3 s went from 57 failures of 900 to none, and eight from 127 of 2,400 to none. Two servers fail none at 1.1 s, but 48 of 600 at 1.2 s, where the second would have to delay its fetch to space the two evenly.
That case and the lone server's are expected to fail in `SlowBackendTest`.
