# An oversized `MGET` stalled a sidecar when a peer held the compressed values

**Found by** an independent, model-run test of the sidecar. Another client's hit of one byte took over 400 ms.

**Cause.** [The first fix](refused-packed-values-stall-server.md) covered only hits. A miss unpacked each value that arrived, and only then found that its reply had no room.

**Fix.** A miss asks its reply for room before it unpacks.

**Test.** `UnseenPackingTest.aMissWithNoRoomEndsWithNothingUnpacked`.

**Cost.** One more uncontended lock for each compressed value that arrives.
