# A test takes a first fetch that is not renewed for a hit lost with the relay

**Found by** the full tests, in one run of two. `LostRelaysTest` counted 8 hits where it wants 9.

**Showed as** one PostgreSQL backend's unchanged key missing, once the stand-ins had taken over. No value was wrong.
With 16 to 22 copies of the test running beside other tests, that happened in 6 of 27 runs, and in 3 of 11 on `a0043e25`.

**Cause.** The relay had no part in it. A trace of each value that was stored showed that the entry was not renewable from its first fetch, which took 75 to 83 ms.
A new session's first query reads the catalog, so its `CatalogSum` cannot prove which catalog it saw. `FetchStatement` then runs it again, but only if that leaves most of the lookup's time. Otherwise the value lasts under 2 s, and the key's next fetch is renewed.
That is the design, and costs one fetch. Our first guess, that the value was stamped as replaced, was wrong.

**Fix.** The test assumed that both keys' entries lasted. It now shows that they do before it closes the relay. That is stricter, since the changed key must now be ended by a stand-in's feed, and not merely expire.

**Test.** `LostRelaysTest.entriesOutliveTheOnlyRelayAndItsReturn`.
