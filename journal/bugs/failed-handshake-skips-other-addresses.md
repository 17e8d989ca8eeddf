# A failed TLS handshake failed lookups that other addresses could serve

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 10 of 40 lookups failed, with two of three addresses well.

**Cause.** A dial went on to the next address only if TCP failed.

**Fix.** It also goes on after a failed handshake, with a new engine.

**Test.** `AddressesTest.anAddressWhoseHandshakeFailsIsPassedOver`.

**Cost.** A wrong certificate is tried at every address before the lookup fails.
