# Minor pages were refused at idle backends, and slowed other pages at busy ones

**Found by** model-run tests of kinds of page, on real processes and in virtual time.

**How it showed.** A light crawl of a service with its own cache lost a quarter of its pages. The second of two large minor pages was refused at a slow, idle backend. So were minor pages just after a backend had slowed.
Minor pages of 48 misses made 4% of product pages slow. After a backend lost half its capacity, a crawl kept product pages over their goal.

**Cause.** The window had its own calm latency, a median, and took each slow answer for a queue. A full window refused pages with no sign of any queue. A page's fetches left together, whatever the window.
And each server in turn took the others' queue for the calm latency, and so outbid them.

**Fix.** The window reads the server's one `Baseline`, and allows for the jitter of single answers. Fetches pass it one by one. With no queue they pass it anyway while they have time, and a page is refused only once eight bursts in a row are late.
A second rise of the calm latency in one spell needs a trial of 6 s.

**Tried first.**

| rule | result |
| --- | --- |
| A queue is a mean wait over the allowance. | 9 of 100 fleets with room refused crawls. A new server's calm latency is its quickest answer, and slow answers come last and together. |
| The calm latency creeps up, faster for a longer wait. | It stopped one allowance short. After a slowdown of 2.5 times, 80% of crawls failed for 10 s. |
| Every trial takes 0.75 s. | Product pages were over their goal in all 48 samples of six runs, as before. |
| Later trials take 6 s, and the window grows to twice its use. | Over in 7 of 48. |
| **And it grows to 1.25 times its use.** | Over in 1 of 48. |

**What is left.** A backend with room that slows by 2.5 times refuses 12 to 22% of a crawl in the next 5 s, against 6 to 14% before. Only a threefold leap is known at once for a delay.

This fix caused [four more bugs](minor-window-floods-and-splits.md).

**Tests.** `KindsUnderLoadTest`, `MisjudgedLoadTest` and `RandomLoadTest.aBackendWithRoomRefusesNothing`.
