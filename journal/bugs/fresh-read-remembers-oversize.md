# A fresh read called a value too large after it had shrunk

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** `TB.FRESH` failing for 2 s after a large Redis value was replaced. No release had it.

**Cause.** The first fix of [oversize values](redis-oversize-fails-others.md) cached the failure, and nothing invalidated that.

**Fix.** Only the suspicion is kept, and Redis is asked for the length each time.

**Cost.** A round trip for a batch with such a key.

**Test.** `FetchFaultsTest.severalValuesThatAreTooLargeAreAskedForOnceAndServedAsSoonAsTheyShrink`.
