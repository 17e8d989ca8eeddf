# An oversized `MGET` stalled a sidecar when a peer held the compressed values

**Found by** an independent, model-run test of the sidecar. Another client's hit of one byte took over 400 ms.

**Cause.** [The first fix](refused-packed-values-stall-server.md) covered only hits. A miss unpacked each value that arrived, and only then found that its reply had no room.
A home also refuses asks past its backlog, so the server fetched hundreds of those values from the backend, and packed each.

**Fix.** A miss asks its reply for room before it unpacks. That alone left waits of 388, 165 and 324 ms, and 833 timeouts.
So a reply that has dropped 32 MB now gives up its other misses. The waits were then 107, 400 and 72 ms on busy cores, with no timeout.

**Tests.** `UnseenPackingTest.aMissWithNoRoomEndsWithNothingUnpacked` and `LargeValuesTest.aReplyThatIsFarPastItsLimitWaitsForNoMoreValues`.

**Cost.** In such a reply, a small value that comes late gets `TOOLARGE` though it would fit. One more uncontended lock for each compressed value that arrives.
