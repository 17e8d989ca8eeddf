# A gateway's quick 502s for some keys made other keys time out

**Found by** an independent, model-run test of the connectors and clients.

**Showed as** 47% of good keys' lookups timing out, while a gateway answered 502 at once for a fifth of 1,000 misses a second.

**Cause.** After a 502, a 504 or a broken connection the backend may still be at work, so the key is barred for its lifetime. The fetch also
kept its place in `max_fetches` for that long, and 114 such fetches a second filled all 256.

**Fix.** A lost fetch gives up its place once a fetch that was sent no earlier is answered. A backend that answers nothing is still held to
`max_fetches`, and the key stays barred.

**Cost.** A backend that works on at lost fetches, while it answers others, may have more than `max_fetches` of one server's keys.

**Test.** `SourceConcurrencyTest.keysThatAGatewayGivesUpOnCostOtherKeysNothing`, which failed 390 of 1,000 lookups before.
`aBackendThatAnswersNothingStillGetsNoMoreThanMaxFetches` holds the other side.
