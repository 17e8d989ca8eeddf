# The driver's savepoints failed every evicting write

**Found by** a model-run test of plain Spring apps.

**Showed.** With `autosave=always&cleanupSavepoints=true` on PostgreSQL's driver 42.7.8, 0 of 20 writes were saved.

**Cause.** The driver released its own savepoint around ours, which ended ours. The failed `ROLLBACK TO` was then taken for a dead transaction.

**Fix.** All tailblame's SQL on an app's connection passes `KnownSettings`, which turns `autosave` off meanwhile. The start rehearses the savepoint, the insert and the release. One combined statement would have mended the insert, but not the flag's lock, which is held across a pause.

**Cost.** A proxy object for each evicting transaction.

**Test.** `SettingsMatrixTest.theDriversOwnSavepointsAreOffOnlyWhileTailblameHasTheConnection`. Its matrix has those options, but the build's newer driver does not have the fault. The script that showed the bug, on the older driver, now saves 20 of 20.
