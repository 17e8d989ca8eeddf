# Spot checks: a net under the feed

## The problem

Every proof of freshness rests on a feed that names every change. Many ordinary set-ups broke that in 0.4.0, each giving
stale values for good with a feed that looked healthy. Each can be mended, but the list cannot be finished. So servers now sample,
fetch again and compare, for under 1% more fetches.

## The design

| question | chosen | passed over |
| --- | --- | --- |
| Which entry? | The key with the lowest salted hash among those hit in the last tick: a multiply and a read for each hit. | The next hit after a timer is always a page's first key. A walk of the store spends checks on entries that nobody reads. |
| Where to compare? | In `admit`, whenever any value replaces a renewed entry. A check is then only a fetch, and fresh reads are checks for free. | A path of its own, which would need its own coalescing and limits. |
| Did a change explain it? | Ask the record of recent changes once a tick, until the feed's evidence is 2 s past the fetch. | A look at the suspects for each change, of which there may be 200,000 a second. A timer, which fires wrongly when a feed is paused. |
| A value with a timestamp? | Fetch again after those 2 s. Only an equal second value counts. | Two fetches back to back, which agree on a timestamp in whole seconds. |
| How does the cell learn? | A server that has caught the feed tells every peer, each 10 s. Peers obey for a minute and do not pass it on. | The controller, which may be absent. A marker on each value given to a peer, which we shipped first: see below. |
| When is it believed again? | After ten minutes with no omission. Entries then expire within 2 s, so every refetch is a check. | Never, which needs a restart to mend. |

## How soon

`simulate`, with the feed made to omit changes from 180 s on by a patch that is not in the tree. One backend has 125,000 keys at Zipf 1.0 and
100 writes a second, and each server makes 100 lookups a second. Seconds from then on, for seeds 1 to 3, before the messages described below:

| servers | omits | first key logged | feed not believed | by all servers |
| --- | --- | --- | --- | --- |
| 40 | all | 22, 5, 8 | 25, 15, 16 | 30, 19, 20 |
| 40 | 1% | 83, 192, 22 | 260, 317, 62 | 267, 321, 66 |
| 40 | 1%, with no speed-up after an omission | the same | not within 730 s | |
| 1 | all | 29, 5, 36 | 33, 10, 40 | |
| 1 | 1% | not within 730 s, 593, 60 | not within 730 s, 601, 159 | |

At 1% the first finding is luck: few of the entries in use are stale, and the cell makes about one check a second. Three findings on one
server would take hours, so after the first it checks every tick for ten minutes. That breaks the 1% on purpose, for a feed known to be wrong.

On real processes, three servers read 200 keys from an HTTP service, all hits, and then every key changed unannounced. The last stale
read was 38 s later, in one run. A second backend, whose values were the time in seconds, stayed believed.

## What it costs

A check for every 200 fetches: 0.49% of all fetches on `larkspur-quick` with 10 servers and no pool, and 0.43 to 0.53% by backend.

A cache that always hits makes no fetches, and it is the one that a broken feed hurts most. So there is a floor, of a check in 5 s at first and
in 30 s later. We first gave each server its own floor. Forty quiet servers then made 1.2 to 1.4% more fetches, all in the same second.

Next a server took its turn only if it was home to a made-up key, so that a cell made about as many checks as one server, with no message. That was too clever. The draw left the
time to the next check unbounded, a cell with one busy server was seldom checked, and servers with no pool still checked together. Worse, the verdict travelled on
replies, and a server whose lookups all hit gets none. Now each server waits 1 to 1.5 times the interval, and the first to check tells the others, who start their waits again.
After a first one, checks come sooner than 30 s only while they are within 1% of that server's fetches.

Seconds until every server has stopped believing, in `SpotCheckTest`'s cell of 1,000 keys, for seeds 1 to 7:

| | draw and marker | messages |
| --- | --- | --- |
| 8 servers, all hits, omits all | 765, over 1,200, 582, 1,066, 440, 795, 1,099 | 34, 60, 56, 62, 28, 70, 35 |
| 1 server, all hits, omits all | 20, 20, 114, 19, 19, 20, 49 | 37, 41, 11, 33, 50, 76, 16 |
| 8 servers, omits 1% | 108, 80, 117, 137, 250, 61, 88 | 159, 114, 206, 225, 82, 191, 89 |
| 1 server, omits 1% | 245, 227, 146, 352, 344, 193, 337 | 194, 71, 276, 86, 135, 89, 88 |

The last two rows are mostly luck. Checks as a part of other fetches in `simulate scenarios/quiet-backend.yaml`, with 35 servers for 750 s, counted by a patch:

| | pool on, before | after | pool off, before | after |
| --- | --- | --- | --- | --- |
| The fleet | 0.50% | 0.50% | 0.72% | 0.57% |
| Its two busy backends | 0.49% | 0.49% | 0.40 to 0.44% | 0.39 to 0.43% |
| Its 14 quiet ones | 0.5 to 18% | 1.0 to 14% | 0.9 to 43% | 0.7 to 23% |
| Checks of each quiet one | 25 to 40 | 21 to 55 | 735 to 1,330 | 472 to 962 |

So a quiet backend is over 1%, on purpose. The quietest had 209 other fetches in the run, nearly all to fill the cache. A strict 1% would give it two checks and then none, so
a feed that broke later would never be caught: omitting changes is just what keeps a backend quiet. The floor is over 1% below about 3 fetches a second for a cell.

Checks first waited for an idle backend, like refetches. A 300 ms backend is never idle, and was never checked.

A backend that answers in twice its usual time gets one check in 10 s. For a loader that takes 2 ms, a cold thread is enough for that. In 24 runs of a cache whose every
entry was stale, 7 had not caught the feed after 40 s. Checks that follow up a difference now go on while answers take under a tenth of the deadline: all 24 caught it in 10 to 16 s.

## False alarms

`bench scenarios/chaos.yaml --chaos`, seeds 1 to 6 with the pool on and off, counted by a patch: 948 faults, 51 million reads, 7,738 checks and
12,997 suspects, which lookups find too. No suspect got as far as a second fetch, and no omission was counted. Seeds 1 to 3 ran on the
first version of the checks. The machine was several times oversubscribed, and 156 pages were late; there was no other violation.

The net did fire in `simulate`, on every quiet backend, and it was right. A simulated value held the count of all its backend's writes, so it
changed when another key was written. The simulator was mended. A real value that changes now and then with no write, such as one
with the current minute, will do the same.

## What it cannot see

- A key that changes at least every 2 s looks like a timestamp. Other keys must give the feed away.
- One omission mends one server's entry. Other servers' copies stay until they are checked, or the feed is no longer believed.
- A server with no pool learns nothing from the others.
