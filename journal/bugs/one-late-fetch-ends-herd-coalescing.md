# After a few nearly late fetches, every server fetched each slow key for itself

**Found by** an independent, model-run test of the fixes to the engine and the pool. It was never released.

**Showed as** 38 of 120 herds on 300 ms keys fetched once, in a cell of four, where all had been.

**Cause.** The fix of [lossy-home-fails-cell](lossy-home-fails-cell.md) judged a home against this server's last fetch, which was usually of
a quick key. A slow key then looked like a lost one, and renewed the doubt.

**Fix.** A server does not fetch early beside a home while its own slowest fetch of the last minute took as long. A second fetch that is in
vain thus ends the doubt.

**Cost.** At a backend with some slow keys, a lost fetch is made again only [at the last moment](slow-tail-unshields-lossy-home.md).

**Test.** `SickHomeTest.aHerdOnASlowKeyIsNotTakenForALostBackend`, with nearly late keys first.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
