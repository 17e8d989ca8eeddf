# A deleted state directory left a server on its old policy

**Found by** an independent, model-run test of leads from earlier reviews.

**Showed as** a new policy that was not applied in 30 s.

**Cause.** The directory was made only at the start.

**Fix.** It is made again before a save, if it is missing.

**Cost.** None.

**Test.** `SavedPolicyTest.makesItsDirectoryAgainIfThatIsDeleted`. It fails when a save does not make the directory.
