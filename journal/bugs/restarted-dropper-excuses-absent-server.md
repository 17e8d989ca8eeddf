# A dropper that started while a server was away did not tell it of lost drops

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** about 190 old values of 200 on a server that returned with its kept cache, and 40 to 54 on each of the others. The feed had omitted
the writes, and over 4 MB of drops followed.

**Cause.** A server that the dropper had never met started at the oldest drop in its log, and was not told that older ones were gone. That suits only one that starts empty.

**Fix.** It is told that drops were lost before the two met. It gives up its entries if it kept its cache, or was fetching by the time of those drops. One that has since started empty keeps its fill.

**Cost.** Such a server loses that backend's entries, as any other that misses too many drops does.

**Test.** `DropNewsTest.aServerThatMissedTooManyDropsOfANewDropperServesNoDroppedValue`. `aNewServerKeepsItsFillOnHearingOfAWrappedLog` guards the new server.
