# What a Spring bean invalidated as the app stopped reached no peer

**Found by** an independent, model-run test of the starter. The other instance served 50 of 50 old values 10 s later.

**Cause.** Nothing depended on the fleet's bean, so Spring closed it before the app's beans.

**Fix.** That bean now only hands its entries over. The server leaves just before its cache closes. A drop after leaving logs a warning.

**Cost.** None.

**Test.** `StopOrderTest.whatABeanInvalidatesAsItIsDestroyedReachesThePeers`.
