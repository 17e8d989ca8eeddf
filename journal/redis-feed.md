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
