# Drops did not cross an upgrade that changed a dataset

**Found by** an independent, model-run check of clients' records across zones. With `etags: true`, an upgraded server kept the values that a server of 0.7.0 had dropped, even after the whole fleet was upgraded.

**Cause.** 0.7.0 addresses drops by a hash of the dataset, and this release gives that source another dataset.

**Fix.** An unknown id from an older server counts for each backend that older servers seem to lack. The other way cannot be mended from this side, since 0.7.0 ignores any other id. That staleness ends with the older server's upgrade, and the changelog says so.

**Test.** `DropDeliveryTest.aServerOfFormatThreeIsHeardThoughItsDatasetDiffers`.

**Cost.** During an upgrade, such backends may get each other's drops.

**Still open.** `aServerOfFormatThreeIsToldThoughItsDatasetDiffers` is expected to fail. So is `aNewServerTellsAServerOfFormatThreeThatIsCutOffFromTheDropper`: an older server cannot say what it has heard, and telling it everything would [repeat every old flush](mixed-fleet-repeats-old-drops.md) at each step of an upgrade.
