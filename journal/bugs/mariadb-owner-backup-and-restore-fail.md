# After the set-up, a database's owner cannot load its own dump

**Found by** an independent, model-run test of the clients and connectors. On MariaDB, the owner's `mariadb-dump --routines` failed. Its plain dump succeeded, and the load stopped at our first trigger with error 1227. MySQL refuses that trigger too.

**Cause.** The triggers and procedures have the administrator as `DEFINER`. Only an administrator may make a trigger for another account.

**Open.** No fix was built. A trigger must be in its table's database, and a dump always names its definer. The SQL cannot know who will load the dump, and a guessed definer that lacked a right would fail the user's writes.
Moving the procedures to another database would mend only `--routines`.

**Test.** `WithAndWithoutTest.theDatabasesOwnerCanLoadTheTriggersThatItsDumpHas` is expected to fail.
