# Why was the shadow cache's estimate wrong?

## The problem

The [shadow cache](first-offenders.md#measuring-one-shared-cache) tells what each backend would fetch under one shared cache. The operator reads that figure, and the allocator
prices its insurance by it. It was within 10% for only two backends in three, and was 2.5 times too high at worst.

## How it was measured

Each scenario ran under `tail-blame` and under `shared-lru`, in virtual time with seed 1. We compared the estimate with the second run's fetches, over the second half of the run, for backends with over
15 fetches a second. We left out the seconds in which `shared-lru` overloaded the backend, since a fetch budget then hides what was wanted.

The *tuning set* is the 12 smallest pooled and the 6 smallest unpooled scenarios among five of each family, from seeds 400000, 400100 and so on to 400700.
The *unseen set* is all five of each family, from 500000 on.

## Three causes

**The model was sized in bytes, but its error depends on its entries.** A model of 4 MB held about a hundred values of 40 KB. It now has room for 4,096 entries of the mean size.
The price is time: a small cache of large values samples every key.

**The model was offered every copy.** A full store is offered one copy in eight, and a store's clock is the writes that it is offered. So the pooled model aged its keys several times too fast.

**Entries older than the model counted as its misses.** A deploy keeps the cache, but the model starts empty. Once the model was full, the first hit on each old entry looked like an eviction.
Two minutes after the deploy in `deploys.yaml`, `ratings` had an estimate of 233 fetches a second. It really made 40, none of them for want of space. We tried counting an absent key only if the model remembered
it, or had met as many keys as the cache began with, and giving a handed-over key its count of uses. That cost backends their spares after servers were replaced, so **it was reverted, and this cause remains**.

| within 10%; mean error; range | unpooled | pooled |
| --- | --- | --- |
| Tuning set, before | 14 of 20; 9.9%; 0.94 to 1.64 | 27 of 41; 10.0%; 0.75 to 1.67 |
| Sized by entries | 17 of 20; 7.2%; 0.95 to 1.75 | 25 of 41; 9.9%; 0.69 to 1.46 |
| And offered the same copies | unchanged | 29 of 41; 7.2%; 0.56 to 1.27 |
| Two pooled scenarios with no spares, offered every copy | | 7 of 9; 0.83 to 1.07 |
| Those two, offered the same copies | | 9 of 9; 1.2%; 0.96 to 1.03 |
| **Unseen set, all three changes** | 65 of 101; 10.5%; 0.60 to 1.71 | 54 of 77; 9.9%; 0.48 to 1.75 |

**So the aim of 10% for every backend is still missed.** On the unseen set the estimate is again within 10% for two backends in three. The old model was not run on that set.

## What is left

- **Lag.** The estimate is a mean over up to a minute. In a cache that is still warming it is too high: the 1.75 of the tuning set had 20 shadow misses a second, against a true 19.
  Following the real fetches would cure that, but would be wrong for a minute after each move of space.
- **Spares.** A shared cache makes other spares than ours, and the model sees only ours. Spares cost `shared-lru` up to 15% more fetches in these scenarios.
- **Refetches.** The figure adds the real refetches, which include prefetches that a shared cache would not make.
- **Not traced.** In several larger unpooled scenarios, the model gives less space to a backend that seldom hits than the real shared store does. The other backends' estimates are then up to 40% too low.

## "More space helps"

That forecast divided one step's saving by three seconds of fetches, and `status` hid it if five seconds of fetches were too few. When a backend's keys nearly fit, both are a handful.
With 960 keys of 1 KB in 1 MB it read 0, 82, 89, 90 and 0% within ten seconds. It now covers the last 200 fetches or 60 s, and stays at 0 there. With 1,200 keys it moves by a point at most, where it moved by eight.
