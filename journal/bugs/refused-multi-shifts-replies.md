# A refused transaction gave go-redis other keys' values

**Found by** a model-run test of clients and connectors.

**Showed as** 20 of 20 plain reads got the value of a key in an earlier `TxPipeline`, with go-redis 9.17.

**Cause.** The sidecar refused `MULTI` at once, and ran the commands behind it. Redis never fails `MULTI`, so the client stopped reading there and pooled the connection.

**Fix.** A transaction is taken, runs nothing, and fails at `EXEC`. `CLIENT REPLY`, which also changes how many replies a client expects, closes the connection.

**Cost.** A client that ignored the error of `MULTI` no longer gets values.

**Test.** `WholeErrorsTest.aTransactionRunsNothingAndFailsOnlyInItsLastReply`.
