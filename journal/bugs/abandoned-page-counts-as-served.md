# A page whose client had closed its socket counted as served

**Found by** an independent, model-run test of the operator's tools.

**Showed as** no failed page, though the client had gone before its reply. The page's latency is still recorded, and a connection that is reset does count.

**Cause.** TCP shows a close and a half-close alike, and [a half-closed client is owed its reply](half-close-cuts-reply.md). The page is recorded as that reply is handed to the socket.

**Fix.** A page counts as failed if its client's input ends while it waits for a miss. It is still answered. Redis clients close when they time out, and never half close.

Only a reset in answer to the reply tells the two apart for certain, and the server would have to keep each such connection and page for a round trip more.

**Cost.** A script that half closes, as `nc -N` does, gets its values, but a page of its with a miss may count as failed.

**Test.** `RecordedPagesTest.aPageWhoseClientClosesItsSocketHasFailed`. `aPageWhoseConnectionIsResetHasFailed` is the same with a reset.
