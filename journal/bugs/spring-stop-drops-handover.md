# A Spring app's stop silenced its feeds before its handover

**Found by** an independent, model-run test of the Java API.

**Showed as** 412,298 of 1,000,000 keys loaded again after a clean stop.

**Cause.** The relays' client was closed first. Two seconds later no entry had evidence, and none is handed over without it. An app's own feed bean could be destroyed first too.

**Fix.** The server leaves before its relays are closed, and before Spring destroys any bean that is a feed, a feed client or a source. 106 keys are loaded again.

**Cost.** None. The app that showed it has a loader with no version, which is [no longer pooled](known-R8-codec-changed-without-version.md), and so has nothing to hand over until it is given one. Pooling loaders whose classes are the same would not be safe: one class gives other values under other settings, and the cache cannot see those.

**Test.** `StopOrderTest`.
