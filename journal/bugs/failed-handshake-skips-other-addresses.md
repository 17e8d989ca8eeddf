# A failed TLS handshake failed lookups that other addresses could serve

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 10 of 40 lookups failed, with two of three addresses well.

**Cause.** A dial went on to the next address only if TCP failed.

**Fix.** It also goes on after a failed handshake, with a new engine.

**Test.** `AddressesTest.anAddressWhoseHandshakeFailsIsPassedOver`.

**Cost.** A wrong certificate is tried at every address before the lookup fails.

**A second cause.** Later reruns on busy cores timed out every second lookup, from some moment on. If the thread that dials was held up, a socket could connect and be closed before the dial heard of either. Netty neither starts nor times out a handshake on a closed channel, so that dial never ended, and the pool counted on it for good. A dial now passes over such an address. `DialerTest` failed without that.

With 18 busy loops on three cores, the slowest of 40 lookups took 124 ms, against 116 ms with no failed handshake and 55 ms on quiet cores.
