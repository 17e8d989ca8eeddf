# A gRPC batch of many locales went past `max_calls`

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. With a limit of 4, the service had 80 calls at once.

**Cause.** The engine counted batches, and the source sent a call for each locale of a batch.

**Fix.** `CallLimit` counts calls, and queues the rest.

**Test.** `GrpcSourceTest.aBatchOfManyLocalesKeepsToMaxCalls`.

**Cost.** Calls beyond the limit wait.
