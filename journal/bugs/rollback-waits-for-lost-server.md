# After a rollback, 0.9.0 waits for a server that was lost

**Found by** an independent, model-run test of rolling back. In a fleet with disks that had just lost one server of three, 10 of 10 drops were answered `NOTDURABLE`. The keys were dropped, and no hits were lost.

**Cause.** 0.9.0 ends its wait on one peer whose process is the one on its roll. This release keeps a peer's minutes in the place of that number. So 0.9.0 waits for every server on the roll, for up to 10 minutes, and this release's roll is the longer.

**Not fixed.** The note has no spare field, and 0.9.0 takes anything added to it for one more server. It does ignore entries with its own name, so the minutes could be packed into those. But the roll is also a part of each proof, and would be written again at every peer's restart. That was too much to change in the proof of drops for ten minutes of refusals in a rollback.

**Test.** `RollTest.theLastReleaseCanTellThatAPeerLivedOnAndSoWaitsForNoLostServer` is expected to fail. It reads the note as 0.9.0 does, and does not run that program.
