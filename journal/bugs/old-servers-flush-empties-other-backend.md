# An older server's flush emptied an unpooled backend

**Found by** an independent, model-run test of [the drop log](../drop-log.md), before its release. `TB.DROP e:{}*` on a server of 0.7.0 cost an upgraded server all 200 entries of another backend.

**Cause.** [An unknown id](upgrade-loses-drops.md) counted for every backend that the older server seemed to lack, and it answers for no unpooled backend.

**Fix.** Only pooled backends count.

**Test.** `DropDeliveryTest.anOlderServersFlushOfAnUnknownDatasetSparesUnpooledBackends`.

**Cost.** None.
