# A switchover left a slot on the old primary

**Found by** an independent, model-run test of leads from earlier reviews.

**Showed as** an idle slot that held 80 MB of log on the old primary, and kept the new one's catalog from being vacuumed.

**Cause.** Idle slots were swept only in the database that the feed was reading.

**Fix.** `SlotSweeper` looks in every database of every host that the URL lists, and at once drops the slots of earlier runs. Where the URL
is one name that has moved, the relay has no way to the old primary, and the manual gives the statement to run there.

**Cost.** A login a minute to each host, for each backend and relay.

**Test.** `HistoryTest.aPrimaryThatComesBackAsAStandbyLosesItsSlots`.
