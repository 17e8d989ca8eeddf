# A service that works on past its timeout gets a second fetch of the key

**Found by** a model-run review of the manual's known limits.

**Showed as** three fetches of one key at work at once, in a service that took 7 s and ignored both its timeout and the closed connection.

**Cause.** A fetch is cancelled when its lifetime ends, in the only ways that HTTP has: the request says when, and the connection is closed. Then the key may be fetched again.

**Open.** Such a service sends the same nothing as a balancer that has lost the request, and both acknowledge TCP's probes. One needs no second request, and the other needs one, or the key fails for ever. Any bound on the wait only moves the line, which `fetch_lifetime` already sets. A loader, whose return can be seen, now [keeps its key](running-loader-loses-its-key.md). Redis runs one command at a time, and after a timeout no connection is used until Redis has answered on it.

**Tried and failed.** Closing only our half of the connection, and holding the key until the service closed or answered, or a loader returned, for up to five more lifetimes. The 7 s service then had one fetch at a time. But it [failed the hot keys of a service that had failed over](dead-machine-bars-keys-after-failover.md), and was taken out.

**Test.** `UndetectableTest.aServiceThatIgnoresItsTimeoutGetsNoSecondFetchOfTheKey`, expected to fail.

**An async loader** is the same case. Its future is all that we see of its work, and a cancelled future is done. Never cancelling would bar for ever the key of a future that nobody completes, and would leave work running that a cancel stops. `DeafLoaderTest.anAsyncLoaderThatIgnoresItsCancelGetsNoSecondLoadOfItsKey` is expected to fail.
