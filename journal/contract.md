# The contract with sources and feeds

**Problem.** Replicas, Kafka, fleet homes and compression each needed something that 0.6.0's contract could not say. A value was dated by the start of its
fetch, a feed had one position, a type was a source and a feed together, and one backend's deadline shortened every lease. Two stale answers came of
it: [a lagging source](bugs/lagging-source-served.md) and [a plugin with no dataset](bugs/plugin-pooled-without-dataset.md).

Every change below only adds to the Java API. Where an option has no figure, it was reasoned about and not built.

## Requests and answers

`Batch.maxAgeNanos` is the strictest need of the lookups in the batch. An answer may give a `Dating`. A lookup whose need was in the request fails if the answer is
too old, and only one that joined later causes another fetch. So a lookup costs at most two fetches, however far the source lags.

A background fetch asks for an age of 0. A source that reads a replica will therefore send refreshes to its primary. That is a guess: no source of ours reads a replica yet.

## Several logs

| option | verdict |
| --- | --- |
| A follower and a relay topic for each log | 64 partitions would be 256 polls a second from each server, and a peer's value would still need every position. |
| A relay numbers the merged changes | Two relays would disagree, so changing relay would empty the cache. |
| **A position holds an offset for each log** | Code that only compares positions did not change. |

The names are not sent. The epoch is a hash of the logs' names and epochs, so adding a partition resets the feed. That is needlessly safe for an added log, and
needed for a lost one. A peer's reply takes 8 bytes for each log, for each value: 512 bytes at 64 partitions. Sending it once a frame would matter for small values.

## Leases

A hit must stay fresh until its page is answered, which a slower sibling can delay.

| option | verdict |
| --- | --- |
| Each backend's own deadline | A page with a 1.5 s sibling would find its hits stale on ending, and fail. |
| The longest deadline among the backends that *miss* | Gains the most. But a reply may spend the rest of its page's deadline on the way to the client, so it weakens the promise. |
| **The longest deadline among the round's backends** | An `MGET` names them all at the start, and so does a lone `get`. |

An embedded `Page` does not know its backends in advance, so it still allows for the longest deadline of any. A page that reads every backend gains nothing.

The first attempt timed refreshes by the backend's own deadline. They then came too late for a page with a slower sibling, which
`SlowBackendTest` caught. They are now timed by the need of the lookup that hit.

## Formats

- An entry's header had one free bit, above the stamp. It now says that a tag follows the key, with an encoding and perhaps a version. A plain entry is no larger. [Compression](compression.md) uses the encoding.
- No group is stored or sent. It is [read from the key](groups.md), which the entry already holds.
- An ask's 8 bytes of age now also hold the remaining time and flags. 0.6.0 would read that form as an age of 0, so even a peer that has just been rolled back answers safely.
- Refusing 0.6.0's peers would have saved about 30 lines. But a kept cache does not survive an upgrade, so the hand-over is all that keeps a fleet warm.

## Plugins

`SourceType` lends the cluster's `Network`, so it could not move to a small module. It stays, since the lab's backends need it. The new interfaces are in `tailblame-api`, a jar of 88 KB.

A source that is paired with a foreign feed is told no position. That hid a trap: the Redis source took "no position" to mean "no feed", and skipped reading times to live. It
would have served expired keys for good. `Batch.mayBeRenewed` now says which is meant, and `FeedFieldTest.aRedisKeyStillExpiresUnderAnotherTypesFeed` holds it.

## A longer bound, and immutable values

Evidence that is "too old for any lookup" was 4 s before the process began. Under a bound of a minute, kept entries would have been hits before their feed had answered. It is now two days before, and a bound is at most one.

At first a changed or dropped value served out the whole bound. That kept the promise, but a drop under a bound of an hour then did nothing on other servers. Such a value is now backdated, so that it lasts only the usual lease.

`feed: immutable` is a feed whose position never moves, so renewal, pooling, kept caches and spot checks needed no new case. It is part of the dataset. Otherwise a server with a real feed would believe a peer that calls the backend immutable.

## Measured

The machine was shared, with a load of 50 to 80 on 32 cores.

| | 0.6.0 | now |
| --- | --- | --- |
| `micro embedded --threads 1 --entries 200000`, million hits a second | 1.9, 2.1, 1.8 | 2.2, 1.8, 1.8 |
| 2,000 hot keys, the fastest 1% of 15,000 turns, ns a hit | 102, 108, 109 | 114, 113, 112 |
| The same, once a `Reading` held its evidence | 104, 110, 133 | 112, 99, 109 |

`micro` was too noisy to show the 5 ns that the second row did. A hit worked out its evidence three times, and now does so once.

On real processes (three sidecars and two relays, Zipf 0.9 over 1,500 keys, every reply checked):

| run | reads | wrong or stale | stalest |
| --- | --- | --- | --- |
| Two servers and both relays upgraded from 0.6.0 one by one, then a server and a relay rolled back | 152,920 | 0 | 1.46 s |
| A plugin's feed of 8 logs with groups and values; relays killed and paused, one log stalled, a server paused and restarted | 116,435 | 0 | 1.48 s, and 5.3 s under a bound of 6 s |

In the first, the releases pooled, and each new process took over 491 to 743 entries. In the second, the relays' deaths reset no feed on the server that was inspected, and a `SourceType` compiled against 0.6.0 ran unchanged.
