# Unfinished HTTP/2 streams from a stranger hung a server

**Found by** a model-run test of pages over HTTP.

**Showed as** Waits of 10 s for an app, after 1.8 MB from a client with no secret.

**Cause.** Each stream counted as a connection. Past the limit, every charge scanned 90,000 of them under one lock, to free 2 KB and log a line.

**Fix.** [Limits count sockets](../limits-by-socket.md), and a stranger gets 16 requests.

**Cost.** None known.

**Test.** `StrangersTest.aSocketThatBeginsManyStreamsWithNoSecretIsClosed`, and `SocketLimitsTest.aSocketOfManySmallStreamsIsClosedBeforeAnAppWithOneLargerPage`.
