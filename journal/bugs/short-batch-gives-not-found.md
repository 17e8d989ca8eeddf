# A batch that was cut short gave "not found" for keys that exist

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 43 of 90 lookups got nil from a service that stops at five items, or at a size.

**Cause.** `ItemMatcher` guessed from the lengths of earlier replies whether this one had been cut.

**Fix.** Keys that a reply lacks are asked for again whenever it had other items. An empty reply counts only for as many keys as the service has been seen to read. `ReplyHabits` keeps that number, and lowers it when a second request finds a key. A feed renews the absence only if the request was no longer than a reply has been.

**Rejected.** Only asking again. A service that reads the first five ids then answers nothing once five missing ids have gathered at the front. Asking for every absent key alone is a proof, but would multiply the load on a sparse backend. That left a gap for a service that reorders ids before it cuts them, which [a later fix](grpc-zero-status-gives-not-found.md) closed.

**Test.** `JsonBatchTest.noWayOfCuttingRepliesShortMakesAKeyNotFound` and `aLimitThatIsLoweredMakesNoKeyNotFound`.

**Cost.** A batch that lacks a key takes a second round trip for that key. A source that has never found a key asks for each absent key alone.
