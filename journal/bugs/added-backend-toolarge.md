# A 3-byte key was refused as too large

**Found by** an independent, model-run test of the sidecar.

**Showed as** `TOOLARGE` for 340 lookups, while edits added their backend.

**Cause.** The table of backends was read once to find the key's backend, and again to explain why there was none.

**Fix.** A command reads the table once.

**Cost.** None.

**Test.** `LimitsTest.aShortKeyIsNeverTooLargeWhileItsBackendIsBeingAdded`.
