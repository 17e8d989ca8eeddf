# A server that had caught a feed took old values from a peer that woke

**Found by** an independent, model-run check of clients' records. For a quarter of a second, the server that made the verdict served values that were 14 to 18 s stale.

**Cause.** The woken peer's feed renewed its entries before it acted on the verdict, and the asker took that evidence at face value.

**Fix.** While a server does not believe a feed, it refuses a peer's stored value that comes with the feed's position. Acting on a verdict as it is heard would not do, since a new link's first asks come before the verdict.

**Cost.** A few more fetches as a verdict begins and ends. This missed [values with a time to live](expiring-values-undo-verdict.md), and those [from other zones](woken-zone-undoes-verdict.md).

**Test.** `MissedVerdictTest.aServerThatHasCaughtTheFeedTakesNoValueOnItsWordFromAPeer`.
