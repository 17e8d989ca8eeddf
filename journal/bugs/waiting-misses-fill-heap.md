# Slow readers filled the heap with misses that no limit counted

**Found by** an independent, model-run test of the sidecar.

**Showed as** Full collections, and other clients' lookups taking 2 to 3 s, while clients were charged 144 MB at most.

**Cause.** Only bytes on the wire were charged. A reply also kept each miss, its key, its exception and a slice of a buffer, until it was sent.

**Fix.** A miss is charged 400 bytes and its key while it waits, and a slice 96 bytes, so the limits of one connection and of all clients count them. A reply lets go of its misses once they have ended.

**Cost.** One connection has at most about 20,000 misses in progress, where it had 262,144.

**Test.** `LimitsTest.waitingMissesCountAsHeldAndHoldBackTheirPipeline`.
