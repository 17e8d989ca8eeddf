# A deputy threw away what a home had just fetched

**Found by** an independent, model-run test of the fixes to the core, in one run. It was never released.

**Showed as** 6 of 1,193 pages failing on healthy servers, with a 280 ms backend, one cut link and 10,000 drops a second.

**Cause.** A server took no value from a peer that was [overdue to hear a drop](dropper-forgets-absent-peer.md), and then had no time to fetch.

**Fix.** It refuses only values from that peer's store. A fetch is dated by its start, so one from before a drop is barred as any other is.

**Cost.** None.

**Test.** `DropNewsTest.aHomeThatHasYetToHearIsStillBelievedOnWhatItFetches`.
