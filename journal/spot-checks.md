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
| How does the cell learn? | A server that has caught the feed puts a marker in place of the position on each value that it gives a peer. Peers obey for a minute and do not pass it on. | The controller, which may be absent, and would need a new policy format. |
| When is it believed again? | After ten minutes with no omission. Entries then expire within 2 s, so every refetch is a check. | Never, which needs a restart to mend. |

## How soon

`simulate`, with the feed made to omit changes from 180 s on by a patch that is not in the tree. One backend has 125,000 keys at Zipf 1.0 and
100 writes a second, and each server makes 100 lookups a second. Seconds from then on, for seeds 1 to 3:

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
Now a server takes its turn only if it is home to a made-up key, so a cell makes about as many as one server does, with no message. The same
fleet is at 0.49%. The floor is still over 1% for a backend that a cell fetches from less than 3 to 20 times a second.

Checks first waited for an idle backend, like refetches. A 300 ms backend is never idle, and was never checked.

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
- A server with no pool learns nothing from the others, and a server with no misses hears no peer.
