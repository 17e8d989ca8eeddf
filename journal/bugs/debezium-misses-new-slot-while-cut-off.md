# A slot that was made again while no probe was written went unseen

**Found by** an independent, model-run test of the Kafka feeds. 91 of 91 reads were stale.

**Cause.** Only a missing probe showed a skip.

**Fix.** Each look reads the slots. One that has a new sender and keeps no log from the last look resets the feed.

**Cost.** Another consumer's slot can cause a needless reset.

**Test.** `ProbeTableTest.aSlotThatIsMadeAgainBetweenTwoProbesLosesChanges`.
