# A relay was ready with a certificate that nobody accepted

**Found by** an independent, model-run check of 0.6.0.

**Cause.** The check shook hands with a client that trusted anyone, so it tested only the key.

**Fix.** It also shakes hands with the node's own `trust`.

**Cost.** A node whose `trust` does not cover its own certificate is refused, though its peers' might.

**Test.** `SecurityTest.refusesACertificateThatItsOwnTrustWouldNotAccept`.
