# Several oversize Redis values in a batch were read over and over

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** small keys timing out beside twelve large ones, with Redis blocked for 800 ms. No release had it.

**Cause.** The first fix of [oversize values](redis-oversize-fails-others.md) hung up at each one, and asked again for all the rest.

**Fix.** After one hang-up, the lengths of the rest are asked for first.

**Cost.** A round trip.

**Test.** `FetchFaultsTest.severalValuesThatAreTooLargeAreAskedForOnceAndServedAsSoonAsTheyShrink`.
