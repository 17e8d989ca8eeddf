# A host that was switched off kept going first again

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** misses timing out in 7 of 40 rounds of new connections. It was never released.

**Cause.** A quick failure cleared a host's [mark as silent](silent-first-host-fails-new-primary.md), and Linux fails a connect at once when
its wait for ARP happens to end.

**Fix.** Only a login clears it.

**Cost.** None.

**Test.** `HostsTest.aSilentHostStaysLastThoughItSometimesFailsAtOnce`.
