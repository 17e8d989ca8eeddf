# One proof for every feed of PostgreSQL

## The problem

Four feeds follow PostgreSQL for a source that they cannot see: the change table, replication as a separate feed, Debezium, and Kafka's `service` and `outbox` with a `database`. Each had gained its guards one bug at a time, so each lacked some.

| guard | change table | separate replication | Debezium | Kafka's others |
| --- | --- | --- | --- | --- |
| Restart, restore, failover | had it | had it | had a copy | had it |
| 2 s for the source to leave an old primary | had it | lacked it | had a copy | had it |
| Tables, views, policies, types, roles' defaults | had it | only as its own session saw them | had it | only files and names |
| A reload | had it | only its own settings | had it | lacked it |
| Functions | lacked it | had it | lacked it | lacked it |
| A partition that comes and goes | had it | lacked it | lacked it | the service must announce it |

## The choice

`PostgresCatalog` now holds all the expressions, and each feed puts them in its epoch. `PostgresMigrations` lists what must and must not start an epoch, and the feeds' tests run that one list.

Replication for its own source keeps the narrower proof, since that source compares each fetch with the feed. Giving it the wider one too would have been simpler, and would have emptied its cache at every reload and every unrelated function.
A feed cannot tell which source reads it through a relay, so the fleet file's section decides, and a Java app calls `openSeparateFeed()`.

Watching only the functions that the query calls needs the query, and a function's body is only text. So all are summed.

## What it cost

Each change of a function, and for two more feeds each reload, drops the backend's entries once.

This is PostgreSQL 15's processor time for one idle relay, in a database with 1,000 functions. Each run took 10 s on a busy machine.

| feed | 0.9.0, one run | now, two runs |
| --- | --- | --- |
| Replication, for its own source | 10.8% of a core | 11.9%, 10.8% |
| Replication, separate | 11.2% | 14.0%, 13.5% |
| A change table | 15.0% | 16.1%, 15.8% |
| Kafka's `service`, with one table | 7.2% | 17.5%, 15.4% |
| Debezium | 9.6% | 16.4%, 13.2% |

Kafka's `service` reads the catalog on each new login, with cold caches. Debezium's figure includes planning each look anew, which it now does for the sake of poolers.

## What has no fix

- **A service that is deployed, or whose pool keeps old sessions after `ALTER ROLE`.** The database shows nothing at the moment that its values change.
- **A service that dies between its commit and its Kafka record.** The feed sees the same topic as if there had been no write. It is bounded by `time_to_live`, and an outbox avoids it.
- **A forced unclean election within 30 s of a paused feed's last probe.** The feed has read a prefix of both logs. Kafka's metadata has the new leader's epoch, and not whether that leader was in sync, so it looks like a clean failover. Disbelieving every election would empty the cache at each restart of a broker.
- **A consumer that commits no offsets, and meets a probe.** Kafka does not show it. Aborting the probe, as with PostgreSQL's markers, hides it only from consumers that read committed records, which is not the default. Reading the end offset in place of a probe would believe a leader that has been cut off.
- **A mirrored topic, a transform that rewrites keys, or a connector on a standby whose primary has a slot of the same name.** Each gives the feed the same records and catalog as a sound set-up.
- **A custom setting behind a pooler.** A session cannot forget that a setting was once assigned. The only cure is to end that session, and an app that sets a tenant in every transaction would lose one of its pool's sessions at each of our fetches. Refusing such queries would refuse row security by tenant.
