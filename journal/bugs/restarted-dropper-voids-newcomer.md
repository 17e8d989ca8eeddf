# A server that joined while a dropper was restarting gave up its entries

**Found by** an independent, model-run test of the fix of [restarted-dropper-forgets-drops](restarted-dropper-forgets-drops.md), which caused it. It was never released.

**Showed as** 4,168 of 12,000 unchanged keys being fetched again when a server with a wrapped log came back. No value was wrong.

**Cause.** The downtime is not measured, so the drops that were lost looked younger than the new server.

**Fix.** Drops that an earlier process lost, before it met a server, end only entries that this server kept from a process of its own.

**Open.** If the new server has itself restarted with its cache before the two meet, it still gives up its entries. It looks like one that was away for those drops, which would otherwise serve old values.

**Cost.** A running server that the earlier process never met is not told of the loss. It has heard from deputies, if anyone had named it.

**Test.** `DropNewsTest.aServerThatJoinedWhileTheDropperWasDownKeepsItsEntries` and `butNotOneThatWasAwayWithItsCacheThroughTwoOfTheDroppersStarts`. `soDoesOneThatAlsoRestartedMeanwhile` is expected to fail.
