# The tables' owner could not restore a dump once an administrator had set up a change table

**Found by** working out [the matrix of dumps](../postgres-dumps.md). The owner could dump our tables, but neither drop nor fill them.

**Cause.** They belonged to whoever ran the SQL.

**Fix.** A new schema of ours goes to the role that owns all the user's tables, if there is one, and the tables and functions follow it. An existing schema is not handed over: that takes a lock which a backup can hold up, and the shared schema may hold other functions that run as the administrator.

**Cost.** To watch another role's table later, that role must grant `TRIGGER`. The SQL says so.

**Test.** `RestoreTest`, in which an administrator sets up and the owner restores.
