# Refetching changed entries in idle time

## The problem

With pooling off, Larkspur stayed near 3% of windows over the goal whatever the allocator did. So we gave it a cache that holds
everything. With 10 servers that missed 3.6%: five windows when `stock` is five times slower as traffic climbs, and eight when `pricing` is at
the peak. Both have tiny values, and already kept every key that they had seen. No split could help.

Half of `stock`'s misses are of keys that changed since their last use. A typical one is used or changed every five minutes, and a spell lasts
45 s. If changed entries were fetched while the backend is well, only those that change during a spell would miss in it.

Refresh on a hit does not do this. It needs a use within the 1.5 s that a changed entry may still be served, so it covers only the hottest keys.

## The options

Larkspur with 5 servers, seed 1, as *windows over goal / slow pages / miss ratio*. The allocator changed a little between rows.

| | |
| --- | --- |
| Refresh on a hit only | 3.06 / 2.19 / 16.8 |
| A batch every 250 ms, up to 2% of lookups | 4.72 / 2.58 / 17.0 |
| A batch, up to 15% | 3.33 / 1.76 / 17.8 |
| A batch, up to 50% | 6.11 / 1.83 / 18.9 |
| **One at a time, when nothing else is in flight, up to 50%** | 2.22 / 1.18 / 18.6 |

Batches cut `stock`'s misses from 27% to 12%, and made queues of their own. The brake for a slow backend then let go in the middle of a spell,
probably because those queues had raised the latency that counted as usual. Waiting for idle time needs no such judgement to be roughly right: a busy backend is never idle.
The ration stays, because a thousand servers that are each idle can still swamp a backend together.

At true size, 40 servers, seed 1:

| | windows over goal | slow pages | miss ratio |
| --- | --- | --- | --- |
| without | 2.78% | 2.13% | 16.7% |
| with | 1.67% | 1.01% | 18.6% |

On 32 generated scenarios it took windows from 16.4% to 15.7%.

## A ration by lookups was not enough

On `thousand.yaml`, whose backends have many writes and cold keys, four real servers made 1.28 fetches for each lookup: more than with no
cache at all. We had only tried backends that mostly hit. Refetches are now also held to three quarters of the hits, so they spend only what
the cache has saved. That binds below a hit ratio of about two thirds. The figures above are from before it.

## What was left

All six windows that remained were `pricing`, five times slower at the peak. It can then serve 6.5% of its lookups, and about 9% are keys that the server
has never seen. Three allocators with very different priors gave the same six. We thought that only pooling could cure that.

## Prefetching

We had estimated that fetching every key that the feed names, cached or not, would leave `pricing` at 7% and still over, and did not
build it. The estimate was about right, and the conclusion wrong. It lands at 6.3 to 6.7%, and a backend that is 5 to 15% over its ceiling
for 20 s queues for a few windows, where one that is 40% over fails most pages for the whole spell.

Larkspur with 5 servers, seed 1, when it was built (`eded3cd`):

| | windows over goal | slow pages |
| --- | --- | --- |
| One shared cache | 1.9% | 0.36% |
| The same, of 1 TB | 1.9% | 0.31% |
| `tail-blame`, which picks the backends to prefetch | 0.8% | 0.10% |
| One shared cache, prefetching for every backend | 0.6% | 0.07% |

After the last changes to pacing (`3cd7c63`) the same seed gave `tail-blame` 1.67% / 0.40%, or 1.94% / 0.42% with no prefetching, and the shared
cache 0.83% / 0.16% with it. One spell on a knife's edge decides each of these, so one seed at this size proves little.

The gain is prefetching's, and none of it comes from moving bytes. What the allocator adds is the choice: it asks only for backends whose
first sightings do harm and whose values are cheap, and spares the others the load. `simulate --prefetch on` exists so that the baselines
can have it too.

Prefetching hides its own need: once the misses are gone, so is the harm that justified it. So a backend that has it is judged four times
more kindly. A key over the size limit, which no lookup could ask for, was prefetched all the same until `9fac037`.

## Refetches made their own queue

Forty servers that are each idle at a backend can still queue there together. A server now rests its refetches after any answer three times
slower than usual. The first form also rested for a backend known to be slow, all of whose answers are, and so lost the small ration that
kept its hottest keys fresh (`c93df37`).

## When to start, and when to stop

0.2.0 seemed to lose to one shared cache that prefetches everything: 2.3 times the slow pages on Larkspur with 5 servers. That figure was from
a commit just before the release, and the release itself gave 0.089% against 0.135%. Neither meant much, since one spell decided every run.
So we stopped comparing totals and read the traces, spell by spell. Two spells sit within a few percent of a ceiling:

| spell | what decides it |
| --- | --- |
| `pricing`, at 4,615 s | Its keys all fit, so only first sightings and changes miss. A miss ratio of 6.0% just fits, and 6.3% does not. |
| `media`, at 4,415 s | Space. One shared cache gives it 7% and it queues. `tail-blame` holds 8 to 10% for it. We had blamed this one on `stock`. |

The traces showed two faults in the first.

- **Prefetching began at the first spell**, 12 minutes in, because until then the harm saved was under a fixed charge for the load. But a feed
  names keys slowly, and those minutes are never made up. It is the argument for headroom over again.
- **Refetches went on in the spell**, at the small ration: 4.5% more load on a backend that was 2% over its ceiling. A refetch can hide a wait,
  but it never saves the backend any work.

The variants are in `9cd3343`. Larkspur with 5 servers and `--duration 20m`, as mean *windows over goal / slow pages*:

| prefetch when | refetches in a spell | seeds | |
| --- | --- | --- | --- |
| the harm saved pays for load and space (0.2.0) | only if answers are long | 7 | 1.19 / 0.215 |
| **it pays for the space** | **only if answers are long** | 7 | 0.12 / 0.040 |
| it pays for the space | none | 4 | 0.10 / 0.032 |
| the backend has all the space it can use | none | 4 | 0.10 / 0.033, for 2% more fetches |
| always, in one shared cache | none | 4 | 0.94 / 0.165 |

The start is what mattered: the first row is no better than 0.2.0. We did not run the new start with the old ration, so the ration's own
part is argued from the trace and not measured.

"None in a spell" is simpler, and looked as good until we wrote a scenario against it: a backend with many writes, hundreds of idle workers, and
answers of 150 ms in its spells. There it took windows over the goal from 0 to 25%. A refetch is worth its load just when the miss that it
hides would hurt a page. Servers do not know the goal, so "long" is a tenth of the deadline.

In place of the charge for load, a backend is prefetched only if that should cut its fetches by 1%, which keeps out those that seldom hit.

On 40 generated scenarios none of this moved anything (a geometric mean of 1.00 against 0.2.0). It was found and chosen with Larkspur in view, and the
gain there is large only because `pricing` is on an edge.

## Which brakes earn their code?

By 0.4.0 there were three rules for a slow backend (a rest after one slow answer, no ration while answers are brief, a small one when they are long),
two rations, and a learner of the usual latency with a vote of its own. We took them out in turn. Figures are *windows over goal / slow pages*,
in percent, for seed 1 and then seed 2.

| | Larkspur, 5 servers, no pool | `larkspur-quick`, 10 servers, no pool | one backend at its ceiling in spells, 40 servers, no pool | 150 ms spells with idle workers, pooled |
| --- | --- | --- | --- | --- |
| No refetches | | 0 / 0.037, 0 / 0.042 | 44 / 8.4 | 0 / 0.23, 0 / 0.23 |
| 0.4.0 | 0 / 0.033, 0 / 0.030 | 0 / 0.033, 0 / 0.036 | 6.2 / 0.76, 4.2 / 0.69 | 0 / 0.0063, 0 / 0.0073 |
| No rest | 0.4 / 0.032 | 0 / 0.053, 0 / 0.040 | 6.2 / 0.39 | 0 / 0.0012, 0 / 0.0010 |
| The rest alone | | 0 / 0.035, 0 / 0.041 | 2.1 / 0.24 | 0 / 0.21, 0 / 0.21 |
| No rule for a slow backend | 0.4 / 0.035, 0 / 0.027 | 0 / 0.032, 0 / 0.034 | 0 / 0.003, 0 / 0.019 | 0 / 0.0012, 0 / 0.0010 |
| 0.4.0's rules, with a plain mean as the usual latency | 0 / 0.032, 0 / 0.031 | 0 / 0.033, 0 / 0.036 | 0 / 0.009, 0 / 0.017 | 0 / 0.0097, 0 / 0.010 |
| A ration by hits alone | | 0 / 0.035, 0 / 0.037 | | 0 / 0.0063, 0 / 0.0073 |
| **One ration, a plain mean, and none while slow but brief** | 0 / 0.028 | 0 / 0.032 | 0 / 0.003 | 0 / 0.0003 |

The last row ran later, with a newer allocator and engine. The last two scenarios are our own.

We expected the brakes to matter most at a ceiling. There they did harm, and the careful learner was the cause: with a plain mean the harm goes. It holds
to the quickest latency that it has seen, so it probably took the mild queue of calm refetching for a spell, and stopped the refetches that would have
emptied the next one.

No rule at all would nearly do. We kept one because it lost a window on Larkspur, and because spot checks must know a slow backend anyway.

## Since then

The ration by hits and the rule for a slow backend have given way to [grants from the controller](late-refresh.md).

## A slow backend is never idle

Unpooled, `wasted-moves.yaml` had 26% of windows over the goal, against 14% in 0.6.0. We had blamed the allocator, but the slow backend, `stock`, held all its keys in both.
Its spell sat on the line: about 0.9% slow pages in 0.6.0, and 1.0% since. That difference was not traced, because a log showed a larger loss in both.

Before the spell, all of `stock`'s 200 fetches a second were refetches. In the spell only about 20 were, though nine workers in ten were idle and the controller granted more.
A refetch waited until its server had nothing in flight. At 100 ms a fetch, that allows at most ten a second, where each server needed 25. The rest became misses, and those kept the server from ever being idle.

That rule dates from before [grants](late-refresh.md), when nothing else knew whether a backend had room. A refetch may now join as many fetches as the server has lately had in flight.

| windows over / slow pages, %, seed 1 | `stock` and `ads` alone, for the spell's first minute | the whole scenario |
| --- | --- | --- |
| 0.6.0 | | 14 / 0.67 |
| Only when idle | 42 / 0.91 | 26 / 0.71 |
| The recent rate of fetches times their present latency | 0 / 0.018 | |
| **The mean in flight over 5 s** | 0 / 0.13 | 0 / 0.22 |

The third row follows a slowdown at once, but it would follow a queue at once too. We took the slower rule, under which a queue that forms suddenly stops refetches, as before.
The whole scenario's miss ratio is 24.3% either way.
