# MySQL's client broke the set-up of MariaDB

**Found by** an independent, model-run test of the fixes to the connectors.

**How it showed.** Piped through MySQL 8.0's client, the SQL left a feed that never started, and a second run failed.

**Cause.** That client strips comments which only MariaDB runs. One of those also kept `GRANT` from making a missing account with no password.

**Fix.** MariaDB gets each such statement as a string, and MySQL in a comment that every client keeps.

**Test.** `SealSetupTest.theScriptWorksThroughAClientThatStripsMariaDbsComments`.

**Cost.** The script has each procedure twice.
