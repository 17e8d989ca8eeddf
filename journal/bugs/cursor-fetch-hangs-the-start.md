# A cursor hung the app's start

**Found by** a model-run test of plain Spring apps.

**Showed.** With `useCursorFetch=true&defaultFetchSize=100`, the app never started.

**Cause.** MySQL's driver asked for a cursor for `SHOW REPLICA STATUS`, and waited for ever.

**Fix.** `KnownSettings` sets the fetch size and the row limit of each of tailblame's statements to none.

**Cost.** None.

**Test.** `SettingsMatrixTest`.
