# `sql` printed one script for databases on two hosts

**Found by** a model-run test of the operator's tools.

**Showed as** Exit code 0, for two databases that shared a name.

**Cause.** A database was known by its name alone.

**Fix.** URLs are taken for one database only if they share a host, or if the operator names their backends.

**Cost.** Backends that reach one database by two hosts must be named, or printed one at a time.

**Test.** `SqlCommandTest.backendsOfSeveralDatabasesGetACommandForEachAndNoScript`.
