# Other tables' partitions stopped MySQL's feed

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** Beside 2,000 partitions a round took 45 to 81 s, and the idle primary used up to two cores.

**Cause.** Reading `INNODB_TABLES` opens every table on the server.

**Fix.** The feed reads the files' ids from `INNODB_TABLESPACES_BRIEF`. The idle primary then used 0.15 cores.

**Test.** `SealSetupTest.aRoundDoesNotMakeMysqlOpenEveryTable`.

**Cost and limits.** A watched table in a shared tablespace still needs the old scan.
