# Over TLS, closing a redis-py asyncio client hung

**Found by** an independent, model-run test of the sidecar.

**Showed as** A close that waited out its 5 s timeout and raised.

**Cause.** The client sent TLS's goodbye and waited for the server's. The server took only the end of the TCP stream for the end of input.

**Fix.** The goodbye ends the input too: what was taken is answered, and the connection closes. Links do not wait for each other's goodbye, but [closed late](tls-eviction-keeps-memory.md) for another reason.

**Cost.** None.

**Test.** `ClosingTest.aTlsClientThatSaysGoodbyeIsAnsweredAndClosed`.
