# A password that is added to a running backend waits for a restart

**Found by** an independent, model-run test of the operator's tools. The file counted as in force all the same.

**Cause.** A new secret field counts as a change of source.

**Fix.** A backend that has only gained secrets is opened again at once. Losing a secret was [mended later](added-header-cannot-be-undone.md).

**Tests.** `RotationTest.aFirstPasswordNeedsNoRestart` and `FleetWatcherTest.aFirstPasswordIsAChangeOfSecretsAlone`.

**Cost.** That backend starts empty on every server together.
