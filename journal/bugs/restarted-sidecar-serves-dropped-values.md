# A restarted sidecar served dropped values until it met a peer

**Found by** an independent, model-run test of the sidecar. A client reconnected as soon as the port opened, and got values that had been dropped while the sidecar was stopped.

**Cause.** The port opened once the feeds were replayed. Only readiness waited for peers.

**Fix.** A server that has reattached entries opens its port once it has met its peers, or after 5 s.

**Also considered.** Serving misses meanwhile would send the backends a burst of fetches for entries that are about to be hits.

**Test.** `DropDeliveryTest.keptEntriesHaveHeardByTheTimeTheirServerSaysSo`.

**Cost.** The port opens half a second after the first peer answers, or 5 s later if none does. The server is ready no later than before.
