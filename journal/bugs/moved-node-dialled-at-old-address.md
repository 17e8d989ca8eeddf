# A Redis Cluster node that moved was dialled at its old address

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 228 of 600 lookups of its keys failed, and the feed stayed silent.

**Cause.** A node's own line won, address included, and Redis leaves the old address there.

**Fix.** A node's word counts for its slots. Its address is the one at which it answered us, or else one at which another node is connected to it. `ASK` is followed by the slot's importer, and no longer by an address.

**Test.** `SlotMapTest.aNodeThatHasMovedIsDialledWhereTheOthersHaveFoundIt`.

**Cost.** None.
