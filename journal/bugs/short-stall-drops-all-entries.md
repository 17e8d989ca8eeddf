# A 3 s stall inside a replication message dropped all entries

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 500 of 500 unchanged entries being fetched again.

**Cause.** The driver used the 1 s status interval as the socket's timeout, and a timeout in the middle of a message ended the stream.

**Fix.** [`WalStream`](big-row-crash-loops-relay.md) waits 1 s between messages and 30 s within one.

**Cost.** None.

**Test.** `LargeMessageTest.aStallInTheMiddleOfItLosesNothing`.
