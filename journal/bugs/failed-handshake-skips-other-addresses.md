# A failed TLS handshake failed lookups that other addresses could serve

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 10 of 40 lookups failed, with two of three addresses well.

**Cause.** A dial went on to the next address only if TCP failed.

**Fix.** It also goes on after a failed handshake, with a new engine.

**Test.** `AddressesTest.anAddressWhoseHandshakeFailsIsPassedOver`.

**Cost.** A wrong certificate is tried at every address before the lookup fails.

Two later reruns on busy cores timed lookups out. That did not come again, and its cause is not known. With 18 busy loops on three cores, the slowest of 40 lookups took 124 ms, against 116 ms with no failed handshake and 55 ms on quiet cores.
