# One bad key failed its whole batch if the list was null

**Found by** a model-run test of services' replies, on real processes.

**Showed as** all 5,229 good keys beside the bad key failing.

**Cause.** A null list was taken for an empty one, and a batch was halved only if its list was missing.

**Fix.** A batch is halved whenever its reply has an error and no items.

**Cost.** At most a tenth more requests to a service that answers every batch so.

**Test.** `RejectedKeysTest.anErrorBesideAListWithNoItemsFailsOnlyItsOwnKey`.
