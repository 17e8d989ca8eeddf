# Refreshing late, and refetching by grant

## The problem

Our scenarios had given backends workers to spare. With 1.25 to 1.5 times the workers that one ideal cache needs, 0.6.0 overloaded them by itself. We knew because
`--refresh off` cured two of three lean scenarios. It ruined the third, whose slow backends have no feed.

Three rules made the load.

- A hit on a changed entry refetched it after 250 ms, so a hot key that is always being written was fetched up to four times a second. Its lease allows once in 1.5 s.
- With no feed, a hit in the last quarter of an entry's life refreshed it at once, whatever the backend's speed. That is up to a third more fetches at a quick backend, and too late for a slow one.
- Each server refetched changed entries by its own ration of hits. No server can know the fleet's load.

## The design

[The manual](../docs/internals/fetching.md) has the rules. These are the reasons.

**A hit books a refresh, and a timer starts it.** If the hit itself starts the fetch, one window decides both how early hot keys are fetched and how warm a key must be. A timer
parts the two, so a slow backend's hits count for 0.8 s while its hot keys lose only 0.27 s of their life.

**The lead follows the backend's latency**, with no threshold between quick and slow. That makes a loop: a queue raises the latency, and a longer lead adds fetches. So a server
alone never lengthens the lead past the usual one, and stops refreshing when answers double. Only the controller has enough answers to tell a queue from a slowdown.

**Grants travel in directives.** We first meant to put them in the policy. They change every second, so every server would have saved a policy each second, and three formats would have changed in place of one.

**Slow keys are remembered.** An old test, of one slow key among quick ones, failed with a lead taken from the mean. A table of 1,024 slots now holds the keys that stand out.

**A reset keeps the old rule.** Refreshing its entries late gave the refill limiter no time to learn before they all ended, and lookups failed in a test.

## Results

Virtual time. Figures are *windows over the goal / slow pages / miss ratio*, in percent, for seed 1. They are from before fleet homes.

| scenario | 0.6.0 | `--refresh off` | now | the ideal's miss ratio |
| --- | --- | --- | --- | --- |
| `lean-sale` | 50 / 9.2 / 6.45 | 0 / 0 / 5.93 | 0 / 0 / 5.97 | 5.35 |
| `lean-repricing` | 73 / 17.8 / 8.44 | 0 / 0 / 8.02 | 0 / 0 / 8.11 | 7.45 |
| `lean-few-feeds` | 10 / 0.56 / 16.0 | 100 / 4.1 / 14.7 | 0 / 0.074 / 15.1 | 15.06 |
| `black-friday`, one cell | 0 / 0.009 / 6.30 | | 0 / 0.008 / 6.29 | 6.60 |
| A storm of writes on 40 servers | 0 / 0 / 54.5 | 0 / 0 / 20.6 | 0 / 0 / 22.0 | |
| `larkspur --servers 10` | 0 / 0.0007 / 7.77 | | 0 / 0.0005 / 7.73 | |
| `crowded` | 0 / 0.067 / 16.2 | | 0 / 0.063 / 16.2 | |
| `rolling` | 0 / 0.0027 / 5.70 | | 0 / 0.0033 / 5.70 | |
| `zone-loss` | 2.8 / 0.088 / 5.66 | | 0 / 0.001 / 5.68 | |
| `deploys` | 1.2 / 0.056 / 5.35 | | 0 / 0 / 5.35 | |
| `larkspur-quick --pool off` | 0 / 0.037 / 22.6 | 0 / 0.042 / 20.1 | 0 / 0.039 / 21.2 | |

Seeds 2 and 3 of the first four also had no window over, and no higher miss ratio. `zone-loss` and `deploys` are no gain: 0.6.0 has no window over with seed 2. `larkspur` was not run with forty servers.

We wrote three more scenarios once the constants were chosen, and did not size them against an ideal cache.

| scenario | 0.6.0 | `--refresh off` | now |
| --- | --- | --- | --- |
| `hot-writes-slow-backend` | 0 / 0.30 / 7.57 | 0 / 0.52 / 4.20 | 0 / 0.045 / 4.38 |
| `slow-keys-no-feed` | 0 / 0.14 / 15.9 | 23 / 0.82 / 13.5 | 0 / 0.036 / 14.2 |
| `many-servers-few-workers` | 42 / 4.7 / 5.08 | 17 / 0.32 / 4.21 | 12.5 / 0.24 / 4.30 |

In the last, lookups alone keep three slowed workers over 80% busy. It also showed the first fault below, so it is no longer unseen.

### Real processes

`bench`, three runs of each version in turn, with the three scenarios side by side on a 32-core virtual machine. Its cores waited for the host's for 8 to 18% of the time.

| | 0.6.0: windows; slow pages; miss ratio | now |
| --- | --- | --- |
| `lean-sale` | 50, 54, 54; 8.0, 8.2, 9.6; 6.52, 6.61, 6.44 | 4.2, 4.2, 0; 1.17, 0.57, 0.12; 6.23, 6.17, 6.16 |
| `lean-repricing` | 73, 73, 73; 17.4, 17.2, 17.2; 8.27, 8.52, 8.37 | 3.3, 0, 3.3; 0.05, 0.001, 0.08; 8.38, 8.51, 8.31 |
| `lean-few-feeds` | 17, 23, 17; 2.4, 0.97, 0.64; 16.1 each | 3.3, 0, 0; 0.38, 0.05, 0.13; 15.1 each |

So the gain is real, but the target of 0.3% is **missed**: five of nine runs had one window over. In the first round all three fleets lost the window at 130 s, which suggests that the machine
stalled. The other two windows were not traced. `lean-sale`'s miss ratio is 1.15 to 1.16 times the ideal's. No value was wrong or stale. 56 pages were past their deadline, 55 of them in that first round, against 24 for 0.6.0.

## What went wrong

**Small grants were spent in step.** Each of sixty servers saved up a fraction of a refetch each tick, and all reached a whole one together. A backend that could serve 65 fetches a second got 157.
Rounding at random, and saving nothing, took `many-servers-few-workers` from 0.55% slow pages and 0.2% failed to 0.24% and none.

**One ration did not fit.** With refetches held to an eighth of the needed fetches, every target was met, but unpooled Larkspur lost what [refetching](refetch.md) had won. We guessed that the limit on room was the cause. It was the ration.
This is `larkspur.yaml --servers 5 --pool off --duration 20m`, seed 1:

| ration | room, of what the backend has served | |
| --- | --- | --- |
| 0.6.0 | | 0.42 / 0.041 / 18.9 |
| 1/8 | 2/3 | 3.75 / 0.60 / 18.0 |
| 1/8 | 9/8 | 2.92 / 0.71 / 18.1 |
| 1/5 | 9/8 | 2.50 / 0.47 / 18.6 |
| 1/2 | 9/8 | 0.42 / 0.037 / 19.1 |
| 1/2 | 2/3 | 0.42 / 0.035 / 18.9 |
| **1/2 if unpooled and prefetched, otherwise 1/8** | 2/3 | 0 / 0.032 / 19.0 |

We did not run a half for pooled fleets. The storm of writes gains 7% with an eighth, so a half could pass the quarter that we allow.

## Not measured

The refresh's constants (3, 3, a half and 70%) are first guesses, and were not swept. Late refresh and grants were not run apart, though `lean-few-feeds` has few changes and so mostly shows the first.
A hot key that changes is now served old for about 1.5 s, where it was about 0.3 s. That is within the promise, and is the price of the fetches saved.

## Any hit on a changed entry: tried, and taken back

The audit's `zones` and `groups` miss their 95% of hits. At a quick backend, only a hit in an entry's last few milliseconds books a refresh, so a key that is read once a second misses after every change.
A changed entry's successor lasts until the next change, so its refresh should only bring a fetch forward. We let any hit on such an entry book one, while its backend had a grant.
The commit "Refresh a changed entry at any hit while its backend has room" has that.

| | as it ships | any hit |
| --- | --- | --- |
| `zones`, hits on their own server, one run each | 94.16% | 95.06% |
| `groups`, the same | See [the audit](audit-of-0.9.0.md) | 91.89% |
| `lean-sale`, simulated: slow pages; miss ratio | 0; 6.00% | 0; 6.03% |
| `write-storm`, the same | 0; 18.9% | 0; 18.9% |
| `lean-repricing`, seeds 1 to 3: slow pages | 0, 0, 0 | **0.021, 0.020, 0.016%** |
| Its miss ratio | 8.17, 8.13, 8.17% | 8.07, 8.06, 8.09% |

We expected no cost, since the fetches are about the same. Probably the entries of a bulk change all end together, so their refreshes make a burst where misses would have been spread out. That was not traced.
The hits that it wins save a page a few milliseconds, and slow pages are what the cache is for. So it was taken back. A limit on the refreshes that start together might keep both, and was not tried.
