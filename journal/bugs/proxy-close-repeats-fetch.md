# A request was sent again after a proxy had passed it on and closed

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. The service had two fetches of one key at once, from one server.

**Cause.** Any close by a proxy within 100 ms was taken to mean that it had not read the request.

**Fix.** Only a reset counts, at once or just after the close. That is what a kernel sends for unread bytes. A proxy's TLS `close_notify` counts too, since one that is killed sends none. A proxy that does either within 100 ms of passing a request on still gets it twice, since those are the same packets as an nginx reload's.

**Rejected.** Sending nothing again, which fails lookups at each reload of nginx. Counting resets alone, which failed 28 of 10,704 lookups in 20 reloads behind such a balancer.

**Test.** `CrossedCloseTest.aRequestThatAServiceOrProxyHasReadIsNotSentAgain`.

**Cost.** With no TLS, behind a TCP balancer that swallows resets, a request that crosses a proxy's reload now fails.

**Second fix.** That rule was still an assumption of promise 5, so it is gone. A request is sent again only after an orderly close, of TCP or of TLS, that a reset follows. After any other close the fetch is lost, and a peer fetches the key.
Testing that showed a twin. TLS 1.2 answers a `close_notify`, and that answer drew a reset from any server that had read the request and closed. `Connection.Silence` now holds the answer back.

| lookups that failed in 20 reloads of nginx, of 10,000 to 13,000 | direct | behind a TCP balancer |
| --- | --- | --- |
| Before: one server, TLS | not run | 0 |
| Only TCP's close and a reset count: one server, TLS | 6 and 14 | 4 |
| Now: one server, TLS | 0 and 0 | 59 |
| Now: one server, no TLS | 0 | not run |
| Now: two or three servers, TLS | not run | 0 and 0 |
| Now: three servers, no TLS | 0 | 0 |

**Its cost** is those 59 lookups: a server with no peer cannot tell a reload behind such a balancer from an abort. In a pool the service can still get the key twice, from two servers, which promise 5 allows.

**Its tests.** `CrossedCloseTest.aRequestThatAProxyPassedOnJustBeforeItsResetIsNotSentAgain` and `overTlsARequestThatAProxyHasReadIsNotSentAgain`. Two older cases wanted a request sent again after a proxy had read all of it, which is this bug. `overTlsARequestThatWentUnreadIsSentAgain` replaces them.

**The test that changed.** In 0.7.0, `aRequestOnWhichAProxyClosesAtOnceIsSentAgainButOnlyOnce` wanted a request sent again after a proxy had read all of it and closed in order, which is this bug. That case now leaves the request unread, as a reload does. Both cases also check that no third connection comes.
