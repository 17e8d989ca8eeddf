# An edit that waited for a restart blocked a later token

**Found by** a model-run test of the operator's tools.

**Showed as** 20 of 20 lookups failed after a rotation, once `connections` had been edited.

**Cause.** Secrets were taken only while the rest of the source was as it had been opened.

**Fix.** An edit of secrets alone is taken, unless the waiting edit changed a secret, an address, a user or the dataset. The log then says that the secret waits.

The first version compared the new dataset with the open one. A token is part of the dataset of a service that has a feed, so an independent test still saw 20 of 20 lookups fail there. Only the waiting edit's dataset is now compared.

**Cost.** A new token in a header reopens its backend, which puts the waiting edit in force too.

**Test.** `OpenBackendsTest.anEditThatWaitsForARestartHoldsUpNoLaterPassword` and `anEditThatWaitsForARestartHoldsUpNoLaterTokenInAHeader`.
