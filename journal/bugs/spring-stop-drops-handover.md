# A Spring app's stop silenced its feeds before its handover

**Found by** an independent, model-run test of the Java API.

**Showed as** 412,298 of 1,000,000 keys loaded again after a clean stop.

**Cause.** The relays' client was closed first. Two seconds later no entry had evidence, and none is handed over without it. An app's own feed bean could be destroyed first too.

**Fix.** The server leaves before its relays are closed, and before Spring destroys any bean that is a feed, a feed client or a source. 106 keys are loaded again.

**Cost.** None.

**Test.** `StopOrderTest`.
