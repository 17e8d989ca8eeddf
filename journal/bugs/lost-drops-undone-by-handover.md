# What a server hands out before it hears of lost drops stays

**Found by** an independent, model-run test of the fixes to drops.

**Showed as** 8, 26 and 8 old values of 60 on three servers, after a change that the feed omitted. One had run alone, and met the others while the dropping server was stopped.

**Cause.** A drop that is heard late is repeated for the cell. Drops that a log has lost have no keys, so only the server that missed them gives up its entries. It then takes old values back from its peers.

**Left at the time.** Those values stay until a spot check finds one.

**Tried and failed.** Having the whole cell stop believing the feed for 5 s. That passed the test below, but failed `aServerThatMissedTooManyDropsIsFilledAgain`: the cell loses all of that backend's
entries, though its feed may be honest. So would each [new server that is wrongly told of lost drops](restarted-dropper-voids-newcomer.md).

**Test.** `DropNewsTest.whatAServerHandedOutBeforeItHeardOfLostDropsIsTakenBack` is expected to fail.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
