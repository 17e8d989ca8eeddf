# After the set-up, a database's owner cannot load its own dump

**Found by** an independent, model-run test of the clients and connectors. On MariaDB, the owner's `mariadb-dump --routines` failed. Its plain dump succeeded, and the load stopped at our first trigger with error 1227. MySQL refuses that trigger too.

**Cause.** The triggers and procedures have the administrator as `DEFINER`. Only an administrator may make a trigger for another account.

**Open.** A trigger must be in its table's database, and a dump always names its definer. So each kind of definer was tried, on MySQL 8.4 and MariaDB 10.11. An owner with all rights on the database dumped it with `mariadb-dump`, and loaded the dump.

| definer | the owner's dump and load | harm |
| --- | --- | --- |
| `CURRENT_USER` | Fail. The dump names the administrator. | |
| A role that the owner has as its default | Fail on MySQL. They work on MariaDB. | A MariaDB account has one default role, so the set-up would have to replace that of an account that it can only guess. |
| The owner | Work on both, but the load still fails for a second account with the same rights. | Once that account is dropped, every write to the table fails with error 1449, despite a handler in the trigger. On MariaDB they also fail once it loses `TRIGGER`. |

A guessed definer would so turn the rotation of an app's account into an outage of its writes, which is worse than a load that must be repeated by an administrator. An owner who accepts that can run the SQL itself, as the manual says.
Moving the procedures to another database would mend only `--routines`.

**Test.** `WithAndWithoutTest.theDatabasesOwnerCanLoadTheTriggersThatItsDumpHas` is expected to fail.
