# A TLS client that closed its own side got no reply

**Found by** a model-run search for races.

**Showed as** No byte for 30 of 30 misses, over Redis and over HTTP/1.1.

**Cause.** Netty's engine for BoringSSL closes both directions when it reads `close_notify`.

**Fix.** `TlsGoodbye` keeps that record from the engine until the requests before it are answered. TLS 1.3 hides a record's type, so it is known by its length.

**Cost.** A last record of 2 or 18 bytes waits for the replies before it. A `close_notify` that is padded otherwise than Java pads it is not recognised.

**Test.** `ClosingTest.aTlsClientThatSaysGoodbyeWhileItsMissWaitsIsAnswered`.
