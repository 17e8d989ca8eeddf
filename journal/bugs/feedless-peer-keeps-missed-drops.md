# With no feed, a server that had missed too many drops kept its entries

**Found by** an independent, model-run test of cells and zones under faults. A server was paused while another dropped over 30,000 keys. Ten seconds after its return, it served 200 of 200 dropped values.

**Cause.** `Freshness.missedDrops` did nothing without a feed, which was safe while such entries lasted 2 s.

**Fix.** It counts as a peer's drop of every key.

**Test.** `ReplacedValuesTest.withNoFeedAPeerThatMissedMoreDropsThanAreRememberedGivesUpItsEntries`.

**Cost.** That server refills the backend.
