# The SQL for replicas still stopped for an owner who may read every schema

**Found by** an independent, model-run test of the latest fixes. For an owner with `SELECT ON *.*`, the script ended with error 1142 on MySQL and 1045 on MariaDB, so a second backend got no change table.

**Cause.** [The script tries its grant](owners-sql-stops-at-replica-grant.md) if `USER_PRIVILEGES` lists a right that can be passed on. A user who may read the schema `mysql` sees every user's rows there, such as root's.

**Fix.** In part. For a user with no active role, only its own rows count. A user with a role is treated as before, so that an administrator whose rights come by a role still makes the grant.

**What is left.** Such an owner's script still stops if the owner has an active role. Catching the error would need a stored procedure on MySQL, which was not tried.

**Cost.** On MySQL, a user with no role who may read everything, but may grant only within `performance_schema`, is now shown the statement to run.

**Tests.** In `MysqlReplicaTest`, on both servers: `theScriptGoesOnForAnOwnerWhoMayReadEverySchema` and `anAdministratorsScriptGrantsTheRightToSeeFilters`. `theScriptGoesOnForSuchAnOwnerWhoHasARole` is expected to fail.
