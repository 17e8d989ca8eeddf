# Can one limit do the work of four?

## The problem

Four limits held a fetch back: `max_fetches`, the source's connections, a limiter for refills and one for the controller's budget. The HTTP source had a fifth, for `Retry-After`.
`Fetcher` checked some as a miss joined and the rest as its batch formed, so a fetch could be counted as sent and then put back. Four classes on a server each kept their own idea of the backend's latency.

The controller's side had grown by a rule for each bug, to five states and 22 constants. Two rules trusted what a backend had once managed, so one that lost most of its workers
[failed every miss](bugs/past-peak-defeats-trial-budget.md). Each earlier attempt on that had broken another case. So we first built a way to see all the cases at once.

## The yardstick

`RandomTrouble` draws a fleet from a seed: 1 to 40 real engines, a real controller, 45 to 700 misses a second, a deadline, and one of twelve kinds of trouble for 30 s. A case takes about a quarter of a second.
We tuned on seeds 1 to 40, and ran seeds 101 to 140 once, after the formula was fixed.

```sh
mvn -pl server -am test -Dtest=RandomTroubleTest -Dsurefire.failIfNoSpecifiedTests=false -Dseed.first=101 -Dseed.count=40
```

## The design

`BackendLimit` and `FetchBudgetController` each begin with their formula. These are the reasons.

**Every flight goes through the queue, and the limit is asked once**, as the batch forms. Nothing is put back.

**The controller stays.** With forty servers, one server's experiment moves the backend's queue by a fortieth, so it would always find that there is no queue. A purely local limit was not built.

**One window replaces three local rules**: the refill limiter, and the budget's two ways of giving way to quick answers. All three grew while answers were quick.

**Slack is counted in a fixed 100 ms**, not in the backend's latency. A server with a small budget has only the old queue's latencies, so it saved too slowly just when the queue had drained.

**The budget is found by trial alone.** It goes straight to throughput × 0.7 × the goal, and waits for the old queue to drain. If throughput then falls, it is raised. Whether the raise brings the
throughput back tells idle workers from a backend that has slowed further. A backlog of two deadlines starts a cut at the first late answers, a round sooner than before.

| | before | now |
| --- | --- | --- |
| Limits on a server | 5, in 4 classes | 1 formula |
| Estimates of a backend's latency, on a server | 4 | 1 |
| The same, in the controller | 1 | 1 |
| The budget's states | 5 | 3 |
| Named numeric constants | 51 | 36 |
| Unnamed factors, such as a half | 30 | 38 |
| Numbers and flags held as state | 57 | 39 |
| Lines | 1,567 | 1,585 |

So there are fewer mechanisms, slightly fewer numbers, and no less code. `Fetcher` still starts refetches and answers the pool's questions, and has 545 lines, from 612.

## Results

Seeds 101 to 140. Figures are *failed / failed or over 150 ms*, in percent of the misses in the trouble and the 10 s after it. In the first five rows the excess alone is about 38%.
Each new half was laid over the same old build, so nothing else differs. The server's half lacked the window's slow growth, which was added later.

| trouble | before | the server's half alone | the controller's alone | both |
| --- | --- | --- | --- | --- |
| A slowdown | 50.2 / 64.4 | 50.3 / 64.1 | 50.1 / 58.3 | 49.7 / 58.5 |
| A gradual one | 38.3 / 54.7 | 38.3 / 55.0 | 39.9 / 53.7 | 39.7 / 53.5 |
| Lost workers | 49.2 / 60.2 | 49.0 / 60.1 | 48.0 / 55.8 | 48.5 / 55.2 |
| A surge | 53.9 / 62.6 | 53.7 / 62.1 | 52.8 / 58.9 | 52.4 / 58.3 |
| A queue that some keys skip | 48.0 / 60.6 | 47.4 / 59.6 | 46.0 / 57.7 | 46.1 / 57.7 |
| A feed's reset | 43.5 / 55.8 | 42.0 / 53.6 | 42.2 / 54.1 | 41.1 / 51.3 |
| A delay | 0 / 31.8 | 0 / 31.8 | 0 / 31.8 | 0 / 31.8 |
| A gradual one | 0.1 / 29.6 | 0.2 / 29.6 | 0.1 / 29.6 | 0.1 / 29.5 |
| A stall | 9.4 / 36.8 | 9.4 / 36.8 | 9.3 / 36.8 | 9.3 / 36.8 |
| A hang | 22.7 / 23.3 | 22.7 / 23.6 | 22.7 / 23.5 | 22.6 / 23.7 |
| A hung shard | 18.7 / 24.8 | 18.7 / 24.8 | 18.7 / 24.8 | 18.7 / 24.8 |
| A slow shard | 26.2 / 43.7 | 25.9 / 43.6 | 26.4 / 43.9 | 26.1 / 43.7 |

The gain is modest, and mostly the controller's. Of the 480 cases, slow misses fell by over 5 points in 86 and rose by that in 13. Failures fell so in 38 and rose in 24, at worst from 53 to 65%.
The five worst had under 100 misses a second, where a round's throughput is too noisy to judge a raise by. A gradual slowdown fails a little more, since each fall in its throughput sets off a raise.

With four other seeds for its fleet, `OverloadOrFaultTest` failed 11 of 144 cases before, and none with the new formula, just before its last mend. The old rules had been fitted to the one seed.

In `simulate`, with seed 1, as *windows over the goal / slow pages / failed pages*, in percent. The second build also has other work, such as skipped hops, and lacks the last two mends below.

| scenario | before | now |
| --- | --- | --- |
| `stale-policy --pool off` | 15 / 2.72 / 0.47 | 13.3 / 2.20 / 0.59 |
| The same under `static` | 80 / 5.84 / 2.07 | 80 / 5.56 / 2.24 |
| `harmful-moves`, 4 GB at once | 90 / 5.57 / 4.64 | 90 / 5.73 / 4.65 |
| `many-servers-few-workers` | 12.5 / 0.49 / 0.06 | 16.7 / 0.53 / 0.11 |
| `first-offenders --pool off` | 5.6 / 0.20 / 0 | 0 / 0.16 / 0 |
| `blind-late --pool off` | 0 / 0.086 / 0 | 0 / 0.087 / 0 |
| `hot-writes-slow-backend` | 0 / 0.051 / 0.001 | 0 / 0.048 / 0 |
| `slow-keys-no-feed` | 0 / 0.045 / 0 | 0 / 0.043 / 0 |
| `lean-few-feeds` | 0 / 0.067 / 0 | 0 / 0.075 / 0 |
| `lean-sale` and `lean-repricing`, in one zone or three | 0 / 0 / 0 | 0 / 0 / 0 |

That is level: slow pages move both ways, and failed pages rise slightly in all four overloads.

Beside 0.6.0, a build with all the other work (029bba80) had these *windows over / slow pages / miss ratio*. The higher miss ratios were not traced, and probably come from skipped hops.
`larkspur`, and `crowded` at its full size, were not run to their ends.

| scenario | 0.6.0 | 029bba80 |
| --- | --- | --- |
| `rolling` | 0 / 0.0027 / 5.70 | 0 / 0.0028 / 7.22 |
| `zone-loss` | 2.8 / 0.088 / 5.66 | 0 / 0.001 / 7.24 |
| `crowded --servers 8` | 50 / 22.8 / 28.7 | 45.8 / 18.1 / 27.2 |

On real processes, one server with a controller asked an HTTP service for 260 fetches a second, of which it could serve about 180. In one run 30% of pages failed, which is the excess. A growing delay failed none,
and nor did errors for other keys. The old build was not run beside it, so the gain above is shown only in virtual time.

The flash sale and the repricing also ran on real processes, with `bench --zones 3` on a quiet 32-core machine. The builds from before (`5a15a292`, at full length) and after (`ff8cd044`, with 90 s scored) ran three times each.
No run had a window over the goal, or a violation. But the later build failed 0.1 to 0.8% of the sale's pages for 15 s, while five servers started. That made 0.12 to 0.14% of its pages slow, against 0.01 to 0.06% in the longer runs.
No server failed those pages. The load returns to a server 3 s after its start, and sent a page whose connection was refused to three more servers at random. With 5 of 15 not yet listening, 1/3 × (4/14)³ = 0.78% found none.
The longer warm-up only made that spell longer. A light copy of the scenario had 0.7 to 1.1% slow or failed pages in those windows. With 16 tries, and each page's clock still running, none failed. That was taken back, since it changes the workload, so these failures remain.

## What went wrong on the way

- **Judging a round that straddled a change.** The few answers as an old queue ended looked like lost throughput, and the raise that followed rebuilt the queue. Rounds now count only once the backlog has had time to clear.
- **Telling such rounds by the fetches in flight**, in place of by time. A slow shard always exceeds its budget, so its cut was never undone: 76% failed in one case, against 8%.
- **A floor that stayed.** One noisy round left the wait above the goal for good, and the next raised it further. The floor now fades by 3% a round.
- **Tuning.** Eleven constants were each moved, and none changed failures by over half a point, or slow misses by over one. Every gain came from reading the worst cases round by round.
- **Slack in turns of the latency**, as before, gave 46.2 / 57.8 over the six overloads. A fixed 100 ms gave 45.2 / 56.0.
- **A histogram alone to find a queue after a reset.** One slow batch of ten keys filled it. A slow value now also must not have been overtaken by a later fetch.
- **A window that grew only on brief waits** stayed small at a backend that then took 70 ms. And **a budget that ended only when three quarters unused** outlasted one slowdown by 20 s. Both are mended.

## Two mends from seeds 101 to 120

**A budget outlasted its trouble** in 4 of 120 overloads. Those backends' usual p96 was close to the goal, so after they recovered, each step of √(aim ÷ p96) added about 3%. One still failed 60% of its misses 18 s later.
A raise now also begins when throughput has risen with no queue. Figures are *failed / slow*, in percent, over the six overloads, the gradual delay and the slow shard.

| a raise begins | 160 cases | budgets left |
| --- | --- | --- |
| Only when a cut has cost throughput, as before | 37.80 / 51.9 | 4 |
| After four rounds in a row with no queue | 37.66 / 51.8 | 0 |
| When throughput is past that of the last trial, by more than chance | 37.70 / 51.8 | 0 |
| **When it is a fifth past that of the last round with a queue** | 37.55 / 51.6 | 0 |

**A gradual delay failed up to 3% of lookups** at about 50 misses a second. The first budget is one round's throughput × the deadline, and by chance that round had 28 answers. It now takes the higher of two rounds.
Over seeds 101 to 160, that took a gradual delay's failures from 0.16 to 0.05%, and a gradual slowdown's from 38.79 to 39.06%. Going halfway to the higher round gave 0.08 and 38.86%.

Seeds 201 to 240 were then run once, with all twelve kinds. The two mends gave 29.62 / 41.4 against 29.67 / 41.4, and left no budget where one had been left.

**A budget still swings when many servers share under 100 misses a second.** In `SLOWDOWN` with seed 107, 40 servers shared a budget of 5. Each may send a whole fetch on a fraction of one, so 20 to 40 stayed in flight, and waits stayed over a second.
The controller took that for a backend with no queue, and ended the budget. 87% of misses failed, where the excess was 53%. With seed 231, 40% failed for an excess of 15%. Both are tests that are expected to fail.

Seven cures were tried later, each on seeds 101 to 140 of every kind. None helped overall, so none was kept. The figures are the percentage of misses that failed.

| change | seed 107 | seed 231 | mean of `SLOWDOWN` | mean of `FEED_RESET` |
| --- | --- | --- | --- | --- |
| None | 87 | 40 | 49.3 | 40.8 |
| A server's first fetch can leave a full debt | 80 | 60 | 49.5 | 40.7 |
| And debts can be 2.5 times as deep | 85 | 42 | 50.2 | 43.2 |
| The controller holds a budget while twice as much is in flight, and answers are late | 84 | 40 | 49.1 | 40.3 |
| It holds it however quick they are | 92 | 40 | 49.3 | 40.3 |
| That, with the deep debts | 95 | 40 | 50.4 | 43.2 |
| That, with less slack for a budget under a half | 85 | 42 | 49.4 | 40.6 |
| That, with both less slack and deeper debts | 97 | 60 | 50.3 | 42.5 |

Forty servers fall into debt together, and come out together. So a deeper debt only lengthens the swing. Giving whole fetches to a few servers in turn was not tried, since a policy has one budget for all.

## Three smaller decisions

**`max_fetches` and lost fetches.** Two tests could not both pass, because a gateway's 502 and a broken connection were reported alike. [They now differ](bugs/lost-fetches-pass-the-cap.md).

**`Retry-After`** keeps its rule, but as a limit of 0, which any source can ask for with `Batch.putOff`. Lookups that it turns away no longer count as fetches, or as the quick answers that lifted a budget.

**Hot keys at a backend that has slowed.** With no grant, a server stopped all refreshes, lest a queue feed itself. It now refreshes keys that are hit four times as their entries near their end, about 13 times a second.
No server can know of a slowdown before it has timed a slow answer, so the first refresh can still be late. Starting every hot key's refresh a whole deadline early would cure that, and cost those keys
about 40% more fetches at all times. That was not built.
