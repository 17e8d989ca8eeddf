# A burst on one HTTP/2 connection closed other clients

**Found by** a model-run test of pages over HTTP.

**Showed as** 247 closes of prompt Redis clients, while the job lost 4,269 of its 5,000 pages.

**Cause.** Each stream had its own account. So nothing held the socket back, and the client with the largest single page was closed.

**Fix.** Streams are charged to their socket, and wait in order while its replies take 128MB. See [the design](../limits-by-socket.md).

**Cost.** A client that leaves that much unread holds up its own later pages.

**Test.** `SocketLimitsTest.aBurstOfStreamsThatIsReadInTurnHoldsLittleAndLosesNothing`.
