# A proxy's graceful reload failed lookups

**Found by** an independent, model-run test of usual deployments.

**Showed as** 1% of lookups failing over twenty reloads of nginx, each key for up to 2.5 s.

**Cause.** nginx closes its idle connections at a reload. A request that crossed such a close was taken for a lost fetch, and its key was barred for the fetch's lifetime.

**Fix.** The request is sent once more, on a new connection, if the server cannot have taken it. Most clients resend after any close of a kept connection. That would break promise 5 for a service that hangs up and
works on, which is one of the audit's faults. So one of two signs is needed. Either a reset follows the close, which shows that the request reached a socket that was already shut. Or the connection's answers had shown
a proxy, and the close came within two round trips and 100 ms: a proxy answers what it has taken, if only with a 502.
At first only an orderly end of input counted as that close, and 31 of 10,740 lookups still failed. Now any close does, and none of 10,806 failed.

**Cost.** A proxy that is killed in those 100 ms can leave two fetches of a key at the service. Behind a TCP balancer, which swallows the reset, a crossed close by a server that shows no sign of being a proxy still fails its lookup.

**Test.** `CrossedCloseTest`.

**It came back** after [the rule was narrowed](proxy-close-repeats-fetch.md): four reruns failed 2 to 7 of about 10,500 lookups, where 0.7.0 failed none. A trace showed that nginx's `close_notify` had reached each connection while it was idle, and that a request took it before its TCP close came. A connection now ends with its TLS session. `CrossedCloseTest.anIdleConnectionWhoseTlsHasEndedGetsNoRequest` tests it.
The first guess was that the balancer had lost the `close_notify`. Counting the orderly end of other connections, on that guess, still failed two runs of three.

**It is open again** for a server with no peer behind a TCP balancer, since [keeping promise 5](proxy-close-repeats-fetch.md) rules out a second request there.
