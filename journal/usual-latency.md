# What is a backend's usual latency?

## The problem

On real processes, unpooled `tail-blame` was only level with one shared cache on `larkspur-quick` (0.063% of pages slow against 0.068%), where
`simulate` gave it half. An earlier commit had once scored 0.038%. The check that the two agree looks at windows and the miss ratio, and it
passed. We called the gap noise, and released 0.3.0.

The clue came from [another trial](foresight.md#what-we-tried-to-close-the-gap). With the discount on guessed ceilings taken away, the simulator scored 0.068%
too. So we guessed that a busy machine made backends look queued now and then, which ends the discount. We printed the allocator's beliefs
each second, in both worlds. After 280 s:

| | simulated | real |
| --- | --- | --- |
| usual latency of `reviews`, whose median is 9 ms | 9.55 ms | 1.58 ms |
| its slowdown, while well | 1 | 6.1 |
| its proven fetches a second (it can serve about 16,000) | 11,597 | 72,113 |
| its part of the cache | 17% | 2% |
| backends taken to be queueing, where none was | 0 of 20 | 8 of 20 |

That run had 9.7% of its windows over the goal, and 1.9% of its pages slow.

The guess was wrong: it was no matter of noise. `bench` checks that each server is ready by asking every backend for a key that does not exist.
Those forty quick answers were the first window, and so became the usual latency. It falls at once, but took four hours to rise, and never rose
while the backend seemed to queue. Real traffic then looked like one endless spell, in which each backend proved several times its true capacity.

Whether a run was hit probably depended on how the checks fell into the controller's first seconds. A pooled cell fetches that key only once.
A health check or a smoke test would do the same to a real fleet, and so would a backend that moved a few milliseconds further away.

## The options

| | |
| --- | --- |
| Give the absent key a service time in `bench` | It hides the fault from us alone. The checks stay as they were, as a test of this. |
| Distrust a latency that was learned at a twentieth of the present load | No new state. It misses a burst of quick answers later on, and traffic that is ramped up. Not built. |
| Let the usual rise at a pace set by the evidence for it | A 25-minute spell after 30 s of calm would drag it a third of the way. Not built. |
| **Count the fetches for it and against it** | Below. |

`Support` counts about the last minute of fetches at the usual latency. One slower window with four times as many replaces it, and so do a hundred times
as many in a row. Windows with failures do not count, so an overload never becomes usual. What was proved against the old latency is thrown away.

The two mistakes are not alike. A usual that is too high costs one spell's insight, and falls when the spell ends. One that is too low cost hours.
That is also why the count is not saved for a successor, which leaves the learned state in its first format.

Each server keeps its own usual latency, to ration [refetches](refetch.md). It had the same fault, with a milder effect: by its constants, no refetches for about two hours.
It then used the same count, and [now uses a plain mean](refetch.md#which-brakes-earn-their-code).

## Result

The same run with the fix had the simulator's beliefs: a usual latency of 10 to 12 ms for `reviews`, 14% of the cache at 160 s in both worlds, and no backend queueing.
No scored window was over the goal by the end of the peak, where we stopped it. Four new tests fail on 0.3.0.

We then ran both releases alternately on another machine, with `--pool off --duration 4m`:

| windows over goal / slow pages | seed 11 | seed 12 | seed 13 |
| --- | --- | --- | --- |
| 0.3.0 | 10.4% / 3.1% | 0 / 0.042% | 0 / 0.044% |
| `a3deeec` | 0 / 0.045% | 0 / 0.043% | 0 / 0.043% |

That is no proof of a gain. Two of the old runs were clearly not hit. The third also lost up to 23% of its processor time to the host, and we had not recorded its beliefs,
so we cannot say which did the harm. Nor do we know that the 0.063% that started this was the same bug.

The fix moves simulated scores only in the third digit.

## What we should have done

A score that agrees says little when the scenario is easy: both worlds had no window over the goal. The beliefs differed sixfold from the third second,
and `status` would have said "6.1 times slower than usual" to anyone who asked. Compare what the system believes, and not only what it scores.
