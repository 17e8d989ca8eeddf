# A server that returned to an older kept cache undid the drops that it had heard elsewhere

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 60 of 60 old values on a server that had run on another machine for a while, after a change that the feed omitted.

**Cause.** How far a server had heard was kept by its name. The process in between had acknowledged the drops, so they were never sent to the entries that the third one reattached.

**Fix.** A backend's entries have an id, which is kept with them and is in every acknowledgement. A peer that has restarted is probed. If it has kept entries that are not the ones that last
heard, it is sent the whole log, and gives them up if that has wrapped.

**Left at the time.** Drops that every server has acknowledged are held by the dropping one alone, so they are lost if it has crashed.

**Cost.** Nine bytes in an acknowledgement, and a probe of each restarted peer for each backend that has had drops.

**Test.** `DropNewsTest.aServerThatRanElsewhereHearsAgainForItsOlderCache`. `aServerThatRanElsewhereHearsAgainThoughTheDropperHasCrashed` is expected to fail.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
