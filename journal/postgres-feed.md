# Proving that a PostgreSQL row has not changed

The checks, the slot and the failover guard below are those of 0.4.0. [A proof](postgres-proof.md) has replaced them.

## The problem

A stream that is quiet proves nothing: it may be stuck, or may never have been going to carry the change. A feed has to
show that it holds every write acknowledged before some moment, on its own clock.

## The marker

Each round commits `pg_logical_emit_message` and reads the stream up to it. The message is transactional, because the
commit is what flushes earlier `synchronous_commit = off` writes into the stream. A heartbeat table would do the same,
but needs DDL, a grant and vacuuming. The cost is ten transaction ids a second for each backend and relay.

One thread does a whole round: marker, read, check visibility, publish. A second thread that read all the time would
publish up to 100 ms sooner, which the 2 s bound does not need.
At 34,500 single-row commits a second for 20 s, on a busy machine, the evidence was 75 ms old at the median and 183 ms at worst.

A commit that waits for a synchronous standby is streamed before queries see it. A refetch would then read the old row
and be renewed for ever. Commits are held until `pg_current_snapshot()` shows them; with that check taken out, the test
for this case serves the old row.

## The slot

A permanent slot would keep entries across a relay's restart, but a dead relay would fill the disk. A temporary one goes
with its connection. A paused relay keeps its connection, so the session sets its own `wal_sender_timeout`, and
`idle_session_timeout` and `lock_timeout` for the states before streaming. The price is that the only relay's restart
empties that backend's cache. Two relays avoid it, since offsets count as LSNs do and the epoch is made of hashes of the postmaster's
start time and the schema. The system identifier would have been wrong for that: a restored backup has the same one, and
reuses LSNs.

Until 0.4.0 a new primary's feed renewed rows that open connections had read from the old one. The hole and its fix are
[the same as for Redis](redis-feed.md#a-feed-and-a-fetch-on-two-primaries), with the start time as the process's name.

## Locks that a stalled process kept

DDL waits for a reader's lock, and every later reader waits for the DDL, so one paused server could stop a whole table. Until 0.4.0 there were two ways.
Both were found by reading, and then shown by `StallTest`; neither is known to have happened in a fault run.

- Each new connection learned the query's tables in a transaction that spanned four more requests, with no time limit on a server and 10 s on a relay.
  The query now goes as an unused `WITH` clause in the one statement that reads `pg_locks`. Those locks had also kept views still until the fingerprint
  was taken, so the feed now looks at the query again after it. A short idle timeout was passed over: it would fail connections on a busy machine.
- `statement_timeout` does not end a statement that is waiting to send. A reader that stopped in a 15 MB value still had its lock 30 s later,
  with a lifetime of 5 s. `tcp_user_timeout` ends it.

## What the stream does not carry

- **DDL.** `ALTER ... USING`, a swap by rename and a table taken out of the publication all change values silently. Event
  triggers need a superuser. Instead each round hashes the `xmin` of the catalog rows involved, which also shows a change
  that was undone between two rounds.
- **Other tables.** We do not parse the query. The server locks what it reads, so `pg_locks` lists it, through views.
- **Time and functions.** `valid_until > now()` is a natural query for promotions, and would be stale for ever. The plan
  is searched for clocks and for functions that are not immutable.
- **Other spellings.** Matching rows by their printed key makes `07` a permanent "not found", which is consistent but
  wrong. Asking the server to normalise keys would not help, since the cache is keyed by what the client sent. So only
  types whose one spelling we can check are allowed.

One thing is still taken on trust: that a row affects only the key in its watched column.
