# Probation for answers that a fault could have given

This design was [replaced](doubtful-answers.md).

## The problem

A feed renews an entry until it names the key. It names writes, and a fault is no write. So whatever a source gave during a fault was renewed until a spot check met it, and that check then accused an honest feed.

- While a stock Tomcat deployed a WAR again, its own 404s made 36 products "not found". All 36 still were 60 s later.
- While MariaDB loaded a dump with no `ENABLE KEYS`, rows that had yet to arrive were "not found", and stayed so for 14 s after the restore.
- A GraphQL item with `"cents": null` beside `errors` was served for 38 s after a fault of 1 s.

## Options

| option | why not |
| --- | --- |
| Never renew "not found" | Safe, but a key that is read all the time costs about 5,000 fetches an hour, for ever. |
| Renew once another key has been found, as batches did | In a half-loaded dump, and on a failed shard, other keys are found all the time. |
| Renew for good once a second fetch agrees, some seconds later | Any fault that is longer than that delay sticks. So does one that a rarely read key meets twice. |
| Let the span grow from the first fetch, with no wait | Cheapest, but a restore of 15 s would be outlived by several seconds, which breaks promise 1 in the commonest case. |
| Put every value on probation | Needs no judgement of replies, but multiplies the fetches of every backend's warm-up. |
| **Wait two minutes, and then double the span** | Chosen. |

Two minutes covers a deploy, a restart and a small restore. No wait covers every fault, so the span is never longer than fetches have agreed, and never endless.

## Where the state lives

A table of keys on probation would need memory in proportion to the absent keys, which a crawler chooses. The stamp had room instead: its 7 bits of span reached to years, which no time to live needs.
Spans are now cut at eleven days, and the thirty codes above that are levels. Sixteen levels count the wait, in ticks of 8 s, and fourteen double the span.

A level cannot hold a part of a tick, and a hot key is fetched every second or so. So a fetch earns the tick boundaries of the clock that have passed since the last fetch, which adds up exactly.
One fetch earns at most eight levels. Otherwise a key that is read only during two deploys, an hour apart, would be trusted for an hour.

Peers needed no new mark. A value with a limited span was already sent with no feed position, so no copy is renewed, on a server of 0.8.0 either.

## The cost

`ProbationTest` counts one key's fetches in its first hour, in virtual time:

| the key is read every | before | on probation | reads |
| --- | --- | --- | --- |
| 0.2 s | 1 | 174 | 18,000 |
| 10 s | 1 | 24 | 360 |
| 5 min | 1 | 7 | 12 |

Nearly all of the 174 come in the first two minutes. Peers ask the key's home once a lease, as they do with no feed, and a restart or a new home starts the probation again.
Sources that read their own feed's database or protocol pay nothing: Redis, and PostgreSQL's and MySQL's own feeds.

A 404 under `feed_url` was exempt at first, since it must name its key and position, which no proxy can do. That was a wrong guess. The headers show that the service answered, and not that its database was whole: in a model-run test, 1,000 of 1,000 such keys were still "not found" 55 s after the fault. It is now on probation too, unless the source declares `trust_404`. `HttpFeedTest.aFalse404ThatHasBothHeadersEndsWithItsFault` failed before.

That costs hits where many keys are absent. In the audit's `zones` trial, one key in twenty is, and the trial counts its hits within two minutes of the start. Hits fell from 97.78% to 94.16%, under the trial's line of 95%.

Confirming each absence in the background was weighed. A false 404 has the same bytes as a true one, so a hit needs a fetch of that very key in the last 2 s. These figures are from a model of the trial, with one cache and a lease of 1.45 s. Absent keys take 4.6% of its lookups, and the trial allows fetches for 5% of lookups in all.

| absent keys that are kept alive | lookups that they cover | fetches of absent keys, as a share of lookups |
| --- | --- | --- |
| None | | 3.0% |
| The hottest 50 | 2.0% | 3.6% |
| The hottest 200 | 2.7% | 6.5% |
| All 5,000 | 4.6% | 115% |

So no design wins the hits back. Keeping only a few dozen keys alive might just pass the line, but that number would be fitted to the trial, and was not built. A service whose 404 is sure can declare `trust_404`.

## What is left

Probation does not replace a witness: a batch's absence with no item beside it is [never renewed](declared-replies.md#what-the-first-version-got-wrong).

A fault of over two minutes is outlived by up to its own length. With no feed, `max_staleness` covers a "not found" as it does any value.
