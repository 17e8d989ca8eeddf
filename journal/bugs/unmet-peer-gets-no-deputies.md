# A server that started while cut off from a peer left its drops with no deputy

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 59 of 80 old values on that peer, and 11 and 16 on the others, after a change that the feed omitted. Only the link between the two was cut.

**Cause.** Drops were lodged only for servers to which this process had once had a link.

**Fix.** A server that a controller or a peer names is owed drops from then on, as one that has left is.

**Left at the time.** Nobody may name a server that is away for the dropping process's whole life. It then hears only from that server, [once it is back with its cache](restarted-dropper-forgets-drops.md).

**Cost.** Each drop is sent twice more while a named server cannot be reached.

**Test.** `DropNewsTest.othersTellAServerThatTheDropperHasNeverMet`. `aServerThatWasAwayForTheDroppersWholeLifeIsTold` is expected to fail.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
