# Keys that had failed long ago kept a home's refusals from being retried

**Found by** an independent, model-run reading of the pool.

**Showed as** a page failing, in virtual time, when one home was refused by a backend that still served the asking server.

**Cause.** Retries stop after eight keys have failed everywhere with no success between. Those could be days old.

**Fix.** A key's failure is forgotten after a minute.

**Cost.** None.

**Test.** `SickHomeTest.lookupsAreServedWhenTheHomeIsRefusedLongAfterManyKeysFailed`.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
