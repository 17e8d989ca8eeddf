# A page whose client had closed its socket counted as served

**Found by** an independent, model-run test of the operator's tools.

**Showed as** no failed page, though the client had gone before its reply. The page's latency is still recorded, and a connection that is reset does count.

**Cause.** TCP shows a close and a half-close alike, and [a half-closed client is owed its reply](half-close-cuts-reply.md). The page is recorded as that reply is handed to the socket.

**Open.** No fix was tried. Only a reset in answer to the reply tells the two apart, so the server would have to keep each such connection and page for a round trip more.

**Test.** `RecordedPagesTest.aPageWhoseClientClosesItsSocketHasFailed`, which is expected to fail. `aPageWhoseConnectionIsResetHasFailed` is the same with a reset.
