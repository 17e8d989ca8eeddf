# A server that joined while a dropper was restarting gives up its entries

**Found by** an independent, model-run test of the fix of [restarted-dropper-forgets-drops](restarted-dropper-forgets-drops.md), which caused it. It was never released.

**Showed as** 4,168 of 12,000 unchanged keys being fetched again when a server with a wrapped log came back. No value was wrong.

**Cause.** The downtime is not measured, so the drops that were lost looked younger than the new server.

**Left at the time.** It also happens if the new server has itself restarted with its cache before the two meet. It then looks like one that was away for those drops, which would otherwise serve old values.

**Tried and failed.** Having an earlier process's lost drops end only entries that a server had kept through a restart. That [left old values](trimmed-drops-miss-unmet-server.md) on a server that had run alone, and was undone.

**Test.** `DropNewsTest.aServerThatJoinedWhileTheDropperWasDownKeepsItsEntries` and `aServerThatJoinedAndRestartedWhileTheDropperWasDownKeepsItsEntries` are expected to fail.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
