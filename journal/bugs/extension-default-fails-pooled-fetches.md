# A library's default setting failed every pooled fetch

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** "permission denied to set parameter" for 100 of 100 lookups through PgBouncer, once its sessions had loaded plpgsql. [An
earlier fix](changed-role-default-serves-old-schema.md) caused it.

**Cause.** A default with a dotted name that PostgreSQL did not list was taken for the app's own, and assigned in each transaction. A
library's settings are unlisted only until it loads.

**Fix.** The statement that assigns them now asks the session that it runs in.

**Cost.** A scan of `pg_settings` in each pooled fetch, only where the user has a default with a dotted name.

**Test.** `DefaultsTest.aLibrarysOwnSettingIsLeftAloneOnceAPooledSessionLoadsIt`.
