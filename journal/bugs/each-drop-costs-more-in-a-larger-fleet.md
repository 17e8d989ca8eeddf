# Each drop cost every server more in a larger fleet

**Found by** an independent, model-run test of limits. A drop cost each server 19 segments among 12 servers, and 74 among 48.

**Cause.** Any drop made every server offer its log to every peer. The answers were the only proof that a peer had heard.

**Fix.** Drops go in batches [along a tree](../drop-tree.md), and each reply carries the proof.

**Cost.** About nine frames a second at rest. A drop takes up to 0.6 s to cross a large fleet.

**Tests.** `DropDeliveryTest.aDropCostsEachServerNoMoreFramesInALargerFleet`, and `DropTreeTest`.
