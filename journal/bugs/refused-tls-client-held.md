# A TLS client past the limit was taken for a slow reader

**Found by** an independent, model-run test of the sidecar, as a lead.

**Showed as** A refused client whose handshake was slow was closed with no reason, and logged as not reading its replies. Any number of refused clients could queue for a handshake.

**Cause.** The refusal was written, and timed, before the handshake.

**Fix.** It is written when the handshake ends. Once 128 more than `max_connections` are open, a new one is closed at once, which also bounds the queue of handshakes.

**Cost.** Those clients are not told why. They are counted as refused.

**Test.** `ClosingTest.aTlsClientPastTheLimitIsToldSoHoweverLateItShakesHands` and `aCrowdPastTheLimitDoesNotQueueForHandshakes`.
