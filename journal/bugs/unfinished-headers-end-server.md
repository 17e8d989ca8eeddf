# Unfinished headers from a stranger ended a server

**Found by** a model-run test of pages over HTTP.

**Showed as** An exit for want of heap, after 64 MB on 4,000 connections with no secret.

**Cause.** Netty limits only the bytes of headers, and holds each in over a hundred. Nothing charged what its decoder held.

**Fix.** A request may have 100 headers on every HTTP port, and the decoder's memory is charged. Clients with no secret have [a budget of their own](../limits-by-socket.md).

**Cost.** A request with over 100 headers is refused.

**Test.** `StrangersTest`, and `SocketLimitsTest.anUnfinishedHeadCountsAsHeld`.
