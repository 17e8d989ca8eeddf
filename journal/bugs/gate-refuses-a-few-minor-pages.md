# A late loop refused even a single crawler

**Found by** the [audit](../audit-of-0.9.0.md)'s `CONTAINED`, on eight cores.

**Showed as** "this server is too far behind" for crawlers' pages, at servers with a dozen clients, which refused no other page. Those were nearly all of the 919 failed lookups in one run that no fault excused.

**Cause.** A minor page had a quarter of the gate's strict limit, and that limit counts every waiting page. While other programs made the loop 17 ms late, four waiting pages of any kind shut crawlers out, though the main kind had room for 64.
A sidecar also refused a minor page that had waited 37 ms, however short its queue was.

**Fix.** The gate counts the minor pages that wait. Four of them may wait while the main kind has half its room left, and the gate is not strict. A sidecar's shorter wait applies only to a queue of 16 or more.

**Options.** A higher floor for minor pages is simpler, but a flood would then keep 32 pages in flight on a starved loop, where it now keeps four. It was not built.

**Cost.** Up to four more pages in flight.

**Test.** `ProcessorGateTest.aHandfulOfMinorPagesIsServedThoughOtherProgramsMakeTheLoopLate` and `AdmissionQueueTest.aFewMinorPagesAreServedThoughTheLoopLosesItsCoreBetweenThem`. Both failed before.
