# At a backend with a slow tail, one server's lossy route still fails the others' lookups

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 5% of the healthy servers' pages timing out, with a quarter of one server's packets lost, at a 60 ms backend that takes 390 ms
once in 200.

**Cause.** Since [one-late-fetch-ends-herd-coalescing](one-late-fetch-ends-herd-coalescing.md), one slow fetch in the last minute stops the
early second fetch. The late one leaves a tenth of the deadline, which is too little for this backend. So
[lossy-home-fails-cell](lossy-home-fails-cell.md) is mended only for backends that are very quick or have no tail.

**Open.** No fix has been tried. It should weigh how rare slow fetches are.

**Test.** `SickHomeTest.soAreTheyAtABackendThatIsSometimesSlow` is expected to fail.
