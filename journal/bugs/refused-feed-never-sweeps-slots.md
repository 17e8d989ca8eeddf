# A feed that was refused never dropped its old slot

**Found by** an independent, model-run test of the connectors. The slot held 161 MB of log after 750 s.

**Cause.** The sweeper started only after the proof.

**Fix.** It starts before the proof.

**Cost.** None.

**Test.** `CatalogTest.aFeedThatIsRefusedStillDropsAnAbandonedSlot`.
