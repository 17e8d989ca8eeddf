# A password that is added to a running backend waits for a restart

**Found by** an independent, model-run test of the operator's tools. The file counted as in force all the same.

**Cause.** A new secret field counts as a change of source.

**Open.** No fix has been tried. Reopen a backend that has only gained a secret.

`FleetWatcherTest.aFirstPasswordIsAChangeOfSecretsAlone` shows the bug, and is expected to fail.
