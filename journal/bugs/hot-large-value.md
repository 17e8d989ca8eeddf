# A hot, large value was never copied

**Showed as** a 492 KB value that most pages read going to its home for every read. In a simulated flash sale on ten full 64 MB caches, peers sent
6,550 bytes a lookup, and each window's p99 was 75 to 125 ms. With the fix, that was 524 bytes and 14 to 15 ms.

**Cause.** The index counts at most 15 uses a round. The key had about 750, needed 200 to win its space, and was credited with 2: the rate of old keys with the same count.

**Fix.** Keys that reach 15 have kinds of their own, and a copy of one is ranked as if it took at most 4 KB. A limit of 1 KB gave the same result. A wider, random count
would have put dice on the hit path, and would have needed over a second to reach 200. The test is `TermsTest.aHotLargeValueIsCopiedIntoAFullStoreUntilItCools`.

The first version let a peer's hint erase a key's saturation, so a deploy lost large hot keys. `DeployTest` caught that.

**Cost.** A large copy that only just reaches 15 uses is overvalued. Home entries get no such floor. `micro eviction` showed no loss, on that first version:

| misses, % | before | after |
| --- | --- | --- |
| `larkspur`, `larkspur-quick`, `long-spells` | 14.47, 17.76, 14.14 | the same |
| `crowded` | 37.38 | 37.40 |
| `orm-busy` at 12, 52 and 200 MB; with uneven sizes | 26.11, 16.38, 9.34; 17.18 | 26.03, 16.30, 9.35; 17.13 |
| `web07` at 6, 24 and 100 MB | 53.75, 44.60, 35.61 | the same |

On real processes peers sent 850 bytes a lookup. That run had four cores for ten servers and could not keep up, so its latency (a p99 of 517 ms, and some lookups past their deadline) shows nothing.
