# Proving what a PostgreSQL query depends on

A slot is no longer resumed after a restart of PostgreSQL: [a restore looks the same](bugs/pg-restore-behind-relay.md).

## The problem

0.4.0 searched `EXPLAIN` for clocks and opaque functions, and took `watch` on trust. Ordinary set-ups got past it and were stale for good:
a plan that key 0 prunes away, an inlined `STABLE` function, `lo_get`, a join to categories watched by their own id, a schema swapped by
rename, an enum label renamed. Each could have had its own check, and the next would not. So the question was turned round: renew only
what is shown to be safe.

## Where to read the query

| option | why not, or why |
| --- | --- |
| `EXPLAIN` | It comes after pruning, inlining and constant folding. |
| A SQL parser in Java | It would have to resolve names, casts, views and policies as the server does. |
| A temporary view, then `pg_rewrite` | It writes to the catalog, fires event triggers, takes no parameter, and leaves views and policies unexpanded. |
| **`debug_print_rewritten`, sent to the client** | Any user may set it. It is the tree that a fetch runs, with views and row security written out. |

The tree also goes to the server's log, so a proof is kept until its fingerprint changes. The format is not a stable interface, which an
allow-list turns into a refusal and not a wrong answer: versions 14, 15 and 18 differ in nine node names and one kind of range table entry.
A describe-only request was tried first, but the driver drops its notices. The query now goes as an unused `WITH` clause.

## The three parts

- **`Purity`** lists nodes, and the built-in functions that are `STABLE` only because they read settings or print types. A user's `IMMUTABLE` is not
  believed, since marking a function that reads a table is a common trick to get an index; a body written with `RETURN` has a tree, and is checked like the
  query. Argument defaults are not in the query's tree, and may be `now()`. I guessed that every aggregate is marked immutable; `json_agg` is not.
- **`KeyTies`** finds, for each scan, the columns in which a row must hold the key to matter. It is a fixed point over equalities, which respects outer
  joins, and passes into a subquery only where a filter could be pushed down.
- **`Fingerprint`** covers the objects used, and all of the same names in visible schemas, so a new table or overload that takes over a name shows.
  A test that defined `text || int` made the fingerprint's own SQL ambiguous, so it now builds its strings from row casts.

`KeyTiesTest` makes random queries, and checks that each accepted one gives the same rows once all other keys' rows are gone. 3,000 queries on version 14
(seed 2) and 200 on each of 15 and 18 found nothing. Of three faults put in on purpose it caught two at 200 queries (ignoring `LIMIT`; ignoring groups and
windows). It missed filtering the kept side of a left join, which has its own line in `refused.txt`.

Still on trust: extensions' `IMMUTABLE` C functions, and operator classes. Replication by triggers or by pglogical is not recognised as a replica.

## One key at a time

`ORDER BY ... LIMIT 1` made a value depend on its batch, with or without a feed. It could be refused by a second proof on every server. Instead the
query runs under `LATERAL` with an array of one key, which needs no proof, makes such queries right, and lets `KeyTies` reason about one key. The price
is in the table: a scan with no index is repeated for each key.

## Sessions, and what they cost

The first design had one path for every connection: `BEGIN; RESET ALL;` pin the settings; an unprepared query; `ROLLBACK`. Nothing can leak either way
through a pooler, and no name can go stale. I guessed that it would cost three times as much. It cost twenty.

Microseconds of the database's processor time for one batch, from `/proc/PID/schedstat`. PostgreSQL 15, one run each, on a 32-core virtual machine
with a load average near 100, so small differences mean nothing.

| query, keys | 0.4.0 | one path, unprepared | prepared | and pinned once (**direct**) | **PgBouncer** |
| --- | --- | --- | --- | --- | --- |
| primary key, 1 | 42 | 872 | 181 | 110 | 927 |
| primary key, 16 | 109 | 1,075 | 255 | 203 | 1,043 |
| primary key, 128 | 603 | 1,812 | 919 | 794 | 1,789 |
| join and `json_agg`, 16 | 268 | 1,385 | 444 | 372 | 1,438 |
| 64 hash partitions, 1 | 90 | 2,616 | 440 | 362 | 2,702 |
| 64 hash partitions, 16 | 654 | 2,521 | 641 | 607 | 2,753 |
| 100 KB `bytea`, 1 | 94 | 1,430 | 291 | 239 | 1,365 |
| sum over 30,000 rows with no index, 16 | 5,862 | 89,833 | 91,897 | 87,273 | 90,844 |

The second column is "Prove what a PostgreSQL query depends on, and resume its feed" (5966dca). Now only a pooler's connection, known by its made-up
process ID, takes that path. PgBouncer 1.21 and later can prepare statements, but plans could not be discarded on all of its sessions.

A prepared statement is not invalidated when a new table or function takes over one of its names. So plans are discarded before the first fetch in each
epoch, which makes renewal safe, and every 250 ms. With no feed, such a take-over can therefore show 250 ms later than a write would. A query that quotes
`'now'` is never prepared.

Settings that the driver takes from the machine are pinned. The rest are compared: a slot's name holds its epoch and a hash of the session that it was
proved in, and each fetch reads the active slots. A value is renewable only if it finds its feed's slot, with its own state. This replaced the check of
the server's start time at connection, which a pooler defeats.

## Bursts of misses

A server and a relay, 20,000 cached rows read at 500 a second. The figure is rows fetched again, through the event, 15 s more and a last read of every
key. One run each, on the same busy machine, with `max_slot_wal_keep_size` set.

| event | 0.4.0 | now | by |
| --- | --- | --- | --- |
| The only relay is killed and started | 20,446 | 798 | a lasting slot |
| PostgreSQL restarts cleanly | 20,000 | 4 | a lasting slot |
| One transaction updates 70,000 other rows | 20,000 | 4 | 256 offsets for a commit |
| One inserts 1,000,000 other rows | not run | 4,559, with 10 s of silence | the same |
| 5 million rows into an unpublished table | 2,332, with 4.5 s of silence | 7 | `streaming` |
| 25 million | 25,681, and still silent | 15 | `streaming` |

**Streaming.** The server had been spilling the load to disk, and replaying all of it at the commit only to filter it out. Streamed, it keeps up. Two relays may
now name different keys of aborted subtransactions, so a key's offset within its commit comes from its hash and not from its order.

**A slot that lasts** is made only where `max_slot_wal_keep_size` bounds it. With the default of -1 nothing can stop a dead relay's slot from filling the
disk, so restarts still drop everything, and the log says what to set. Finding changes afterwards by `xmin` would miss deletes. Three things had to be shown:

- **The history is the same.** A server restored from a disk snapshot has the slot and reuses LSNs. The slot is kept 5 s behind, and must replay the relay's last
  commit, or for a new relay a marker of this run of the server. When both restart there is neither.
- **Nothing was undone.** A crash can lose a `synchronous_commit = off` write that a fetch saw and the stream never had. So a crash, seen by the reset
  of `pg_stat_archiver`, starts a new epoch.
- **The catalog did not change and change back.** A grant and its revoke leave no row behind. What is fetched while no relay reads the slot is not renewable.
