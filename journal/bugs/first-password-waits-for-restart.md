# A password that is added to a running backend waits for a restart

**Found by** an independent, model-run test of the operator's tools. The file counted as in force all the same.

**Cause.** A new secret field counts as a change of source.

**Fix.** A backend that has only gained secrets is opened again at once. One that has lost a secret still waits for a restart, since half of a file looks like that.

**Tests.** `RotationTest.aFirstPasswordNeedsNoRestart` and `FleetWatcherTest.aFirstPasswordIsAChangeOfSecretsAlone`.

**Cost.** That backend starts empty on every server together.
