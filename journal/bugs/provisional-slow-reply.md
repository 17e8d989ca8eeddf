# A provisional value that was slow to arrive was renewed for good

**Found by** an independent, model-run test of the promises.

**Showed as** an old value still served 61 s after its write had committed, when one reply took 1.6 s.

**Cause.** `HttpSource` asked whether the feed had named the key in the last 2 s when the reply arrived. The value had been read when the fetch began.

**Fix.** It asks as the fetch begins, for single keys and for batches, as loaders already did.

**Cost.** One more fetch of a key whose reply spans the end of its 2 s. Once a service has called any value provisional, each fetch takes one more lock.

**Test.** `HttpFeedTest.aProvisionalValueIsNotRenewedIfItsKeySettlesWhileTheReplyIsOnItsWay`.
