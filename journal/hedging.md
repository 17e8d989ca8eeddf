# Hedging: built, measured and left out

## The problem

Space does nothing for a backend that is slow but never queues, once its misses are first sightings. Promise 5 limits each *server* to
one fetch of a key, so a second server may try a fetch that has run long. We allowed that a tenth more fetches.

## What was built

"Try hedging: a second server repeats a fetch that has run long" (`7bab420`) has it, behind `-Dtailblame.hedging=true`. A home
keeps its last 32 fetch times. When a fetch passes their 90th percentile, the home asks the key's next home to fetch it too, and the
first answer serves the page. It does so only if that percentile is over a tenth of the deadline, and never under a fetch budget.
While under a tenth of second tries win, it makes one for each hundred fetches.

## Results

Eight servers, 300 pages a second, one lookup a page that always misses, 200 workers and a goal of 150 ms. Virtual time, seed 1.
Cells are *slow pages without → with, in percent (extra fetches)*.

| median, sigma | `service_by_key` 0 | 0.5 | 1 |
| --- | --- | --- | --- |
| 45 ms, 0.5 | 0.84 → 0.59 (6%) | 0.84 → 0.85 (2%) | 0.77 → 0.77 (2%) |
| 75 ms, 0.5 | 8.4 → 8.4 (7%) | 8.3 → 8.5 (2%) | 8.3 → 8.3 (2%) |
| 25 ms, 1.0 | 3.8 → 1.7 (9%) | 3.8 → 2.7 (8%) | 3.6 → 3.6 (2%) |

On four of the hard pooled scenarios (`pooled-4`, 11, 14 and 16), an earlier build of it gave 3% more slow pages and 2% more fetches.

## Why so little

With a tenth more fetches, the second try starts at the 90th percentile. If a tenth of fetches miss the goal, that is already too late.
If 1% do, a second try has time, but that backend seldom breaks a window. So hedging helps only in between, and only if the
tail is long and does not follow the key. The hard scenarios lose their pages to queues, where a second fetch does harm.

It would be worth another look for a backend with pauses that strike one replica at a time. It would then need the goal in the policy, so that
a server does not hedge where the second try cannot arrive in time, as in the middle row.

## Wrong guess

We took "stop when second tries do not win" to be enough at `service_by_key` 1. The first build still made 7% more fetches there. The second server hedged
its own second try back to the home, which by then answered from memory, and that counted as a win.
