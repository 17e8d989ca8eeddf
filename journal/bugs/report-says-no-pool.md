# A simulated report said that pooled servers did not pool

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** a warning about `--peer-listen` in every report with the pool on.

**Cause.** Simulated servers reported no address for peers.

**Fix.** They report one if they pool.

**Cost.** None.

**Test.** `SimulateCommandTest.aReportOfAPooledRunDoesNotSayThatServersDoNotPool`.
