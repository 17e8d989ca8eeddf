# `up --html` wrote nothing

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** neither a file nor a message.

**Cause.** `up` shares its flags with the commands that score a run.

**Fix.** It refuses `--html` and `--json`, and names `bench`.

**Cost.** None.

**Test.** `SimulateCommandTest.upRefusesAFileThatItWouldNeverWrite`. Without the fix it starts a cluster that never ends, so it was not run
that way.
