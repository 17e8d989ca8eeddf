# A cold server fails pages that a warm one serves

**Found by** an independent, model-run check of clients' records, from the project's own records.

**Showed as** 645 of 29,648 pages shed, all at the start, at a server with one core that got 1,500 pages a second as soon as it was ready.

**Cause.** A server is ready before its code is compiled. It is not the empty cache: a server that had been warmed on one backend failed none of 30,040 pages when the same load turned to another, empty one. With a Redis backend, the first 3,000 pages made the JVM compile 367 more methods; 1,000 pages of a source in memory made it 40.

**Open.** The failures end within three seconds, and none is late. Only HTTP's client is rehearsed. Rehearsing Redis's or PostgreSQL's needs a stand-in for that server, which was not built.

**Tried and failed.** Two runs of each, of about 7,300 pages: as it is, 443 and 1,073 failed. With 3 s of rest for the compiler before `ready`, 645 and 1,290. With five times the rehearsal, 383 and 471. With both, 324 and 366.

With no speculative compiling, 2,870 of about 30,000 failed, beside 498 without that. The [mends for surges](known-S6-overloaded-cell.md) had 1,578, beside 2,998 without them.

**Cost.** None.

**Test.** `StartAndStopTest.aServerThatHasFinishedWarmingUpHasLittleLeftToCompile`, then expected to fail. It shows the compiling, not the failed pages.

**Since [the gate](../processor-gate.md)** replaced the earlier rules for shedding: Redis's client is rehearsed too. One of four runs then failed pages, against two of three for 0.6.0.

**Since the [longer warm-up](../warm-up.md)**: fixed. None of 30,106 pages failed. The test passes, now that it gives the server its shipped JVM options and its whole warm-up.
