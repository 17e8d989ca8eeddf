# A service that works on past its timeout gets a second fetch of the key

**Found by** a model-run review of the manual's known limits.

**Showed as** three fetches of one key at work at once, in a service that took 7 s and ignored both its timeout and the closed connection.

**Cause.** A fetch counted as over once it had been cancelled: by closing its connection, or by interrupting its loader. Most servlets ignore the first, and JDBC calls the second.

**Fix.** An HTTP fetch is cancelled by closing only our half of the connection. A service that heeds that closes the other half, and one that does not answers in the end. A loader is seen to return. Until then the key's next fetch waits, for up to five more lifetimes. Redis needs nothing: it runs one command at a time, and after a timeout no connection is used until Redis has answered on it.

**Open.** A service that works on for longer still sends the same nothing as a machine that has died behind a balancer. One needs no second request, and the other needs one, or the key fails for ever. A proxy that closes for its service also hides whether that has stopped.

**Cost.** The keys of a fetch that never ends fail for 12 s by default, where they failed for 2 s. Its half-closed socket is kept meanwhile, outside the limit on connections.

**Test.** `CancelledFetchTest`, `StragglersTest` and `LoaderLoadTest.aKeyIsNotLoadedAgainUntilALoadThatIgnoresItsInterruptHasReturned`. The open part is `UndetectableTest.aServiceThatIgnoresItsTimeoutGetsNoSecondFetchOfTheKey`, expected to fail.
