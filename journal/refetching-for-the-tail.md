# How many refetches is a slow page worth?

## The problem

All refetches together were held to an eighth of the fetches that lookups need. That ration was set as insurance against a later slowdown. It ignored what a miss does now.

We wrote `short-goal.yaml` to find out: pages of 300 lookups, with a goal of 50 ms, and two backends that usually take 70 and 90 ms. Every window was over the goal, with 2.6% slow pages.
Both backends' keys fitted in the cache, so the misses were of changed keys. One of the two had three workers in four idle.

A log of the grants showed two limits. The idle backend was held by the ration. The leaner one was held by its room, which stopped at two thirds of its ceiling, just where its writes put it.

## The options

| design | for | against |
| --- | --- | --- |
| A larger ration for all | One number. | A storm of writes pays it at quick backends too, and gains nothing. Not run again; see [late refresh](late-refresh.md). |
| Grant by the change misses that remain | It stops where refetches are wasted. | It needs misses to keep the grant. At 100 refetches for each, 300 changes a second leave 3 misses. By arithmetic; not built. |
| Count the uses that would have missed, in the key sample | The true gain. | The sample forgets a change once it is refetched, so it needs a new series in every report. Not built. |
| **Grant by the chance that a miss is late, times all fetches of changed keys** | No state, and nothing changes for a quick backend. | It also refetches keys that nobody reads again. So it stops at half of what the cache saves the backend. |

## What each part gains

All runs are simulated, with seed 1. *Two slow* is `short-goal.yaml` with one quick backend in place of four. *Idle* has 18 servers, a goal of 150 ms, and a backend of 120 ms with 300 writes a second and nine workers in ten idle. Figures are slow pages.

| | two slow | idle | idle's fetches for each 100 lookups |
| --- | --- | --- | --- |
| The ration alone | 10.4% | 4.4% | 8.87 |
| Grants by risk, and room up to nine tenths | 0.67% | 0.053% | 9.37 |
| That, and a tick's refetches last three ticks | 0.29% | 0.10% | 9.37 |
| That first change, and a key is due after two quiet ticks, not three | 0.28% | 0.031% | 9.41 |
| **All three** | 0.13% | 0.044% | 9.41 |
| All three, with one quiet tick | 0.16% | 0.025% | 9.45 |
| All three, with one more fetch in flight | 0.14% | 0.022% | 9.42 |
| All three, with eight ticks | 0.087% | 0.044% | 9.41 |

The last rows differ by a few pages each. Eight ticks would let a fleet spend two seconds of its grant at once, as a storm of writes begins.

A grant of 100 a second gives each of 42 servers about one refetch in two ticks. A changed entry ends about two ticks after it is due, so many ended before their server had a refetch to spend. That is why the two small changes matter.

## What went wrong

The first version doubled the slow pages of `many-servers-few-workers.yaml`. When its three workers slowed to 40 ms, a few misses in a thousand were late, and the backend had never queued. So the grant probed it at just the moment when it had no room.
We suspected the saved refetches, but taking them out changed little. A backend that is slower than usual now gets more than its ration only within the room that it has proved.

| seeds 4 to 9, mean | windows over | slow pages |
| --- | --- | --- |
| Before | 6.3% | 0.34% |
| Grants by risk alone, which probe | 10.4% | 0.61% |
| All three parts, which probe | 15.3% | 0.71% |
| **All three, with no such probe** | 6.9% | 0.37% |

## The misses that were left

With all that, `short-goal.yaml` still had 0.25% slow pages, and half of them came from the backend with ample room. No constant moved that much, so it was no matter of timing.

A key that changed while its fetch was in flight joined the line, and left it again when that fetch's value arrived, though the value was already old. By arithmetic that is 0.6 keys a second at that backend, which matched the misses.
Such a value now puts its key back in the line. That took slow pages to 0.05%, for 0.5% more fetches.

## What it costs

Figures are windows over the goal / slow pages / fetches for each 100 lookups, in percent. Rows marked † ran before that last mend.

| | before | now |
| --- | --- | --- |
| `short-goal` | 100 / 2.6 / 4.75 | 0 / 0.050 / 4.77 |
| `lean-sale` | 0 / 0 / 5.96 | 0 / 0 / 5.98 |
| `lean-repricing` † | 0 / 0 / 8.15 | 0 / 0 / 8.15 |
| `lean-few-feeds` † | 0 / 0.062 / 15.07 | 0 / 0.054 / 15.08 |
| `lean-cells` † | 0 / 0.009 / 1.07 | 0 / 0.007 / 1.07 |
