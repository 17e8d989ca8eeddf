# A Kafka feed renewed values that a restore of the database had undone

**Found by** the audit: 5,747 stale reads over 19 s under `proof: service`. The manual then told operators to send `{}*`, and the audit sent it for them.

**Cause.** A restore or a lossy failover sends no record, and the feed knew nothing of the database. [A database's own source](separate-feed-misses-failover.md) saw it, but a service, a relay or a kept cache did not.

**Fix.** The feed takes a `database`. Before each probe, a new login reads its identity: the server's run, and a sum of its tables' files, which shows a restore from a dump. The probe is dated by that login.
A reading belongs to one identity, which is part of its epoch. It sends its first probe 2 s after it first saw that identity, so the reset comes after the service has left the old primary, and after any record that carries an undone value.
An outbox's echo names the server that it drained, since a publisher on an old primary would otherwise go on proving an outbox that nobody writes.
With no database the feed renews nothing. Nothing else is safe: "no write" and "a restore" give the same records.

**Also considered.**

| option | why not |
| --- | --- |
| Debezium's own login code | It lacks the sources' checks for old primaries, and their care not to get a machine blocked by MySQL. The feed finds the sources' code through `DatabaseIdentity.Reader`. |
| The echo's identity alone | The publisher's connection stays with an old primary. |
| The source's own check, if that is a database | It is in no position, so kept caches and peers' copies escape it. The feed borrows that source's login instead. |
| Fetch the last written key again, since a restore undoes that first | No proof: the key may be written again, or back to its old value. |
| Refuse a file with no `database` | It would stop servers that can answer rightly. |

**Cost.** Each 0.7.0 user of these feeds must add a field, and change one line of a publisher, or lose long-lived hits. Stores other than PostgreSQL, MySQL and MariaDB still rest on the operator's word, but now only by choice.
Each reading process logs in about five times a second for each database. Evidence is up to 150 ms older. A feed starts 2 s later. A restart of the database drops the entries, and so does a new table unless `tables` is given.

**Tests.** `DatabaseRestoreTest`, `MysqlIdentityTest`.
