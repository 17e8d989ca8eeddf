# A service that works on past its timeout gets a second fetch of the key

**Found by** a model-run review of the manual's known limits.

**Showed as** three fetches of one key at work at once, in a service that took 7 s and ignored both its timeout and the closed connection.

**Cause.** A fetch is cancelled when its lifetime ends, in the only ways that HTTP has: the request says when, and the connection is closed. Then the key may be fetched again.

**Open.** Such a service sends the same nothing as a balancer that has lost the request, and both acknowledge TCP's probes. One needs no second request, and the other needs one, or the key fails for ever. Any bound on the wait only moves the line, which `fetch_lifetime` already sets. No change was built.

**Test.** `UndetectableTest.aServiceThatIgnoresItsTimeoutGetsNoSecondFetchOfTheKey`, expected to fail.
