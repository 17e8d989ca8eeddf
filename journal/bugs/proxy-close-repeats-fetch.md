# A request was sent again after a proxy had passed it on and closed

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. The service had two fetches of one key at once, from one server.

**Cause.** Any close by a proxy within 100 ms was taken to mean that it had not read the request.

**Fix.** Only a reset counts, at once or just after the close. That is what a kernel sends for unread bytes. A proxy's TLS `close_notify` counts too, since one that is killed sends none. A proxy that does either within 100 ms of passing a request on still gets it twice, since those are the same packets as an nginx reload's.

**Rejected.** Sending nothing again, which fails lookups at each reload of nginx. Counting resets alone, which failed 28 of 10,704 lookups in 20 reloads behind such a balancer.

**Test.** `CrossedCloseTest.aRequestThatAServiceOrProxyHasReadIsNotSentAgain`.

**Cost.** With no TLS, behind a TCP balancer that swallows resets, a request that crosses a proxy's reload now fails.

**Still open.** Behind a TCP balancer, a proxy that closed with the request unread and one that passed it on and then aborted both send one reset. A lone server must repeat the second or fail the first. Letting a peer fetch instead keeps the promise's words, but the service gets the same two fetches. `CrossedCloseTest.aRequestThatAProxyPassedOnJustBeforeItsResetIsNotSentAgain` is expected to fail.

**The test that changed.** In 0.7.0, `aRequestOnWhichAProxyClosesAtOnceIsSentAgainButOnlyOnce` wanted a request sent again after a proxy had read all of it and closed in order, which is this bug. That case now leaves the request unread, as a reload does. Both cases also check that no third connection comes.
