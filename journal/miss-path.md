# Where does a miss go when its home lets it down?

## The problem

Each fault that a test had found got a rule of its own. An ask was repeated twice. A home declined when it had lost its backend. Each asker also counted each home's late fetches,
and each other cell's failures. A gate limited retries after an error, but nothing limited those after a timeout. Nobody could say from the code where a miss would go next.

The rules also left gaps. A home that got slow errors failed lookups for as long as that lasted. A sick zone failed the others' lookups again every 30 s. A hung backend was asked for a key by three servers.
`peer_bypasses` stood still while a home was silent.

## Who judges a home's way to its backend?

| design | for | against |
| --- | --- | --- |
| Nobody. Every miss times out and is retried. | The least code. | Each of the home's misses makes a slow page. At a slow backend each fails. Not built. |
| Each asker, by strikes, as mcrouter does | It was the plan, and it sees every fault. | Each asker must learn of each home and backend from its own slow pages. By arithmetic, one of 40 servers that loses 20 backends costs 2,340 slow pages at three strikes. Not built. |
| **The home** | It sees the whole cell's misses for its keys, so it knows within one timeout. Askers keep no state, so other zones need no rule. | It cannot tell its own trouble from the backend's. |

One bit in the ask settles that last point: the asker says whether it is ailing too. If so, the home fetches, and a backend in trouble is still asked once for each key.

We first meant to count errors and late answers separately, by distinct keys. Treating both as no answer was enough, and needs no counts.

## The list

A miss tries its homes, then the cells that own its key, then the backend. A decline or silence costs the backend nothing, so the miss goes to the next place, where other servers' misses of the key meet it.
An error or a timeout has cost a fetch, so the next fetch spends the budget.

That retry is made by the asker, and not by the next home. The next home would coalesce a herd. But it would pass the ask on to the same fleet home, it may share the first home's trouble,
and each hop would have a timeout of its own.

The one timeout is late, at 65% of the deadline. A page that has waited 40% has missed its goal already, so only its failure is left to prevent. And slow keys then need no rule to tell them from lost fetches.

The budget has tickets for keys, and not tokens for lookups. Otherwise one hot bad key would empty it, and so would a herd on one lost fetch.

## Results

Twenty servers in virtual time read 2,000 skewed keys a second, with a deadline of 500 ms. A fault lasts 15 s. Each figure is *before → after*, for one seed. Failures are on the healthy servers, of about 28,000 lookups.

| failed lookups, when the backend takes | 4 ms | 60 ms | 140 ms | 280 ms | fetches at 60 ms, against calm |
| --- | --- | --- | --- | --- | --- |
| One server's route is cut | 0 → 0 | 0 → 0 | **1 → 8** | 12 → 10 | 1.01 → 1.01 |
| Seven servers' are | 0 → 0 | 3 → 0 | **17 → 34** | 76 → 55 | 1.06 → 1.08 |
| One server's fetches take 600 ms | 0 → 0 | 19 → 0 | 59 → 8 | 63 → 10 | 1.04 → 1.01 |
| A fifth of them are lost | 0 → 0 | 15 → 0 | 33 → 40 | 45 → 43 | 1.01 → 1.01 |
| They all get errors | 0 → 0 | 0 → 0 | 0 → 0 | 190 → 8 | 1.05 → 1.01 |

At 140 ms the old repeat came just in time for some of a cut's first lookups, and the late timeout does not. The row for lost fetches moves by a quarter with the random losses.

| fetches against calm, when a 60 ms backend | before | after |
| --- | --- | --- |
| hangs for every server | 1.48 | 1.23 |
| takes 600 ms for every server | 1.02 | 1.00 |
| gives every server errors | 1.44 | 1.48 |
| fails half of all fetches | 1.58, and 1,176 lookups fail | 1.41, and 1,545 fail |

On real processes, one run each, on four cores of a very busy machine:

| | before | after |
| --- | --- | --- |
| Three servers read one key of a 1.1 s backend with no feed: failed lookups of 300 | 94, with 19 fetches | 0, with 30 fetches |
| One zone of three gets errors from a 280 ms backend: the others' failures in the first 1.5 s, and in the next 35 s | 14 and 11 | 20 and 0 |
| Its fetches take 800 ms | 26 and 2 | 23 and 0 |
| One server of five is stopped for 400, 80 or 25 ms at a time, for 40% of the time: more fetches with a feed | 10, 9 and 7% | 9, 8 and 6% |
| and a peer's `peer_bypasses` over those stalls | 0 | 710 |

So a stalling server was cheap already. It failed `/ready` with stalls of 400 and 80 ms, but not 25. In virtual time it adds 1 to 5% in a cell of twenty, 3 to 12% in a cell of four, and up to **21% in a cell of three**, which has no spares.

`scripts/overload` gives fetches for each lookup of a page that was served within the goal. In three runs of sidecars, that was 0.91 to 1.02 times the calm figure at every overload.
Embedded servers had 0.84 to 0.97 times at the first two steps. At the third they had 0.82, **1.68 and 1.61** times. In those two runs good pages halved. In the one that we read, fetches a second had hardly risen.

## Mechanisms and constants

These count the classes that decide where a miss goes, and leave out `RoundTrips`, which did not change.

| | before | after |
| --- | --- | --- |
| Mechanisms | 11: silence, the next home, repeats, a repeat's place in the queue, a lost backend, the slowest recent key, a home that is always late, one that was late lately, a shunned cell, the retry gate, a fresh read's second ask | 7: silence, the list, the timeout with its probe, an ailing server, the budget, a fresh read's second ask, a late joiner's decline |
| Named constants, less sentinels and reply sizes | 12 | 9 |
| Unnamed fractions and factors | 16 | 8 |
| Classes that hold a view of a peer's health | 5 | `PeerHealth` |
| Lines of `PeerClient` | 410 | 272 |
| Lines of all those classes | 1,813 | 1,958 |
| Classes in the package's largest cycle | 30 of 40 | 4 of 43 |

So there are fewer rules, but not fewer lines.

## What went wrong on the way

- **A fresh read took a stale value.** A peer's error sent it to a retry, which accepted a value on the feed's word. No test saw it, and it was found by reading before it was merged. `aFreshReadWhosePeerGetsAnErrorWaitsForItsOwnFetch` holds it.
- **Sixty-four failed retries were too many.** A backend that gave everyone errors got 1.71 times its calm fetches. Errors now stop at 16.
- **The repeat had a second job.** It went by the direct link, and so showed when only a hub could reach a home. Without it, 1,301 lookups of 2,600 waited for the timeout. An overdue home now gets an empty ask.
- **A miss went back to a home that it had left for silence**, once that home answered a ping. Each place is now tried once.

## Not done

An ailing server still fetches its own keys for its own pages, and fails them. It could ask their next homes, but when the backend hangs for everyone those homes' trials would add fetches.

The lookups that are waiting when a slow backend's route fails [cannot be saved](bugs/home-lost-during-slow-fetch.md) while homes fetch.
