# Proving that a Redis value has not changed

Default tracking follows what each connection read, and ends with that connection. Keyspace notifications need a change
to the server's configuration. Broadcast tracking on a connection of its own needs neither, so that is the feed. It has
four holes. For the first three, the test fails on Redis 7.0 when the guard is taken out.

| hole | guard |
| --- | --- |
| A reply overtakes an invalidation from the same turn of the event loop | A round is dated from before its first request, and ends with a second. |
| `SWAPDB` sends nothing | Each round compares `INFO commandstats`. A sentinel key would need write access. |
| An expired key is announced only when Redis deletes it, which can be much later | `PTTL` goes with each `MGET`, and the engine stops renewing then. |
| A paused reader's output buffer has no limit | The connection subscribes to a channel, which puts it under the limit for subscribers. |

For expiry we first thought of having the feed watch every key with a TTL and touch it when due. That needs a scan of
the whole database and memory for keys that no one reads. Never renewing such keys was simpler, but most Redis keys have
a TTL, so the feed would have been of little use.

The first expiry test passed with the guard taken out: its key could be fetched before the feed had a position, and such
an entry is never renewed anyway. The first test of overtaking could not fail either, since it waited for the write's
reply. It now pauses Redis, so that the write and the round's request arrive in one turn.

Redis has no log, so two relays' positions cannot be compared. A server that changes relay starts afresh.

## Copies that were never renewed

That had a cost that went unseen until 0.4.0. A peer's value comes with a position in the peer's epoch, so unless both servers read one relay,
no copy was renewed. Each expired in under 2 s and was asked for again. No read was stale, and the home spared Redis, so the audit's count of fetches
showed it only once, when 6 of a server's 27 misses went to Redis.

Such a copy is now judged by time. It is renewed if this server's feed was running, and has not named its key, since 10 ms before the copy's evidence.
With four servers on direct feeds, 50 keys were read five times on each, and again 2.5 s later. In 0.3.0, 33 to 42 had expired on each server, and now none has.

| passed over, and not built | why |
| --- | --- |
| The same rule for every feed | A feed need only cover *acknowledged* writes. One replica's log could name a write that another's has yet to, while it is unacknowledged, and the copy would be stale for ever. A source must opt in, with `sameHistory`. |
| The same rule for any two Redis epochs | During a failover a peer may still follow the old primary. 24 bits of an epoch now name the process. Two more mark it as Redis's, since an app may pair this source with its own feed, whose counted or timed epochs would all seem to name one process. |
| Redis's count of commands as a common offset | `CONFIG RESETSTAT` reuses offsets, unseen by a connection that opens later. |
| Fetching each copy again from the backend | It gives up what the pool is for. |

A copy of a key with a TTL is still not renewed, since a peer's answer does not carry the expiry.

The rule was also tried on Redis 7.0 with a script that was not kept. Five servers shared a cell: two on direct feeds, two on a relay each, and one of 0.3.0.
It wrote, deleted and expired 600 keys, and every few seconds paused a process, killed a feed connection, or flushed, swapped, restarted or demoted Redis.
Four minutes at `557c467` and four at `4d7b0d8` had no stale read in 2 million each. With the comparison of times taken out, two minutes had 12,393.

## A feed and a fetch on two primaries

Until 0.4.0, a name could move to a new primary while the old one still ran. A feed that reconnected followed the new one, and renewed for good what open
connections read from the old one, even after that was stopped. It was found by reading. At `9195c82`, with two Redis processes behind a forwarder, a server
still gave the old value 7 s after the old one was killed, with a direct feed and through a relay. `FailoverTest` shows it for Redis and for PostgreSQL.

Each fetch connection now learns its process as it opens. If the feed's position names another, the value is served but not renewed, and the connection is replaced.
Two processes have the same 24 bits once in 16 million.

| passed over | why |
| --- | --- |
| Failing such a fetch | The feed may be the one that is behind: Redis has restarted and the relay is down. Lookups must then work as with no feed. For the same reason a connection is kept for 5 s, not replaced at each fetch. |
| Reconnecting at each new epoch, with no names | A server's cached DNS answer can lead back to the old primary, while a relay has moved. |
| Knowing our feeds by the epoch's two-bit mark | An app's own feed with a random epoch has it one time in four, and would never renew. The offset's top byte marks them instead. |

## One epoch for all relays

With an epoch for each connection, a server that left a paused relay dropped everything. Real processes, two relays, 2,000 cached keys and one write; keys fetched again:

| event | 0.4.0 | now |
| --- | --- | --- |
| Pause either relay for 1 s (four times) | 2,000 each time | 1 |
| Kill and restart either relay | 2,000 | 1 |
| Kill both, and start one | 2,000 | 2,000 |

| option | verdict |
| --- | --- |
| Redis's clock as the offset | It can step back, and a relay that starts later cannot know. |
| Ask the next relay for "the last N ms" | Sound, but the engine would have to cross epochs, and relays index their logs by time. |
| Relays publish markers to each other | Needs a wider ACL, and writes to the replication stream. |
| **Redis's count of commands** | Passed over above, since `CONFIG RESETSTAT` reuses counts. That was half wrong: the reset counts itself in `commandstats`, so a later connection can see that there has been one. It then takes an epoch of its own, as before. |

An invalidation that arrives after `INFO` may be from either side of the count. So it goes in that round and in the next. A test moves a reader at random
between two connections under writes, for 2,000 rounds.

With no relay connected nothing can be proved, since Redis keeps no history and no lasting count of writes.

## Writes with no invalidation

`BITFIELD` creates or lengthens its string before it finds that every operation overflows, and then signals nothing. Nothing names the key, so any `BITFIELD` now drops all entries, as
`SWAPDB` does. That is costly where it is common, and the log says so. `PFDEBUG` and ACL edits are treated alike.
