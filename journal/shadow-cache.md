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
it, or had met as many keys as the cache began with, and giving a handed-over key its count of uses. That cost backends their spares after servers were replaced, so it was reverted. [A later pass](#after-a-deploy) mended it.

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
- **Batches**, as [traced below](#why-a-scale-model-is-biased). In several larger unpooled scenarios, the model gives less space to a backend that seldom hits than the real shared store does. The other backends' estimates are then up to 40% too low.

## After a deploy

`deploys.yaml` had 0.31% slow pages, against 0.056% in 0.6.0, all in a split three minutes after every server is replaced. Three guesses had failed, so we logged each backend's estimate, cost and homes.
At 600 s, `questions` had an estimate of 238 fetches a second, and the estimate was still rising. It really made 28. So the allocator thought that the backend had room for eight times its fetches, and halved its cost.
The false misses also counted against its spares: 1.7 homes, against 3.3 before the replacement. `content` was alike.

A store's clock is its writes. The real store takes a handover with its clock stopped, but the model took the same entries as ordinary writes. It saw many rounds pass in which no key was used,
and learned that these keys are worthless. A backend with few entries in the model unlearns that slowly.

We cut the scenario to five servers, with a quarter of the keys and pages, and replaced them at 250 s. An earlier small copy had not shown the fault, probably because it also cut each server's cache.

| `content`, 70 to 110 s after the replacement begins | estimate | real fetches | homes, of 2 |
| --- | --- | --- | --- |
| A run of `shared-lru` | | 20 | |
| Before | 119 | 19 | 1.4 |
| The model takes a handover as the store does | 12 | 13 | 2.0 |
| That, and it is told each key's uses | 12 | 12 | 2.0 |
| **The handover, and a key's first hit is never a miss** | 11 | 12 | 2.0 |

The rule for first hits does nothing there. It is for a deploy that keeps the cache. A minute after that deploy in `deploys.yaml`, `pricing` had 259 misses a second in the model and 43 in the real sample. With the rule it had 52 and 46.
The rule takes 4 KB a backend. It errs low for a while: a key that a shared cache would have evicted since the restart is forgiven one miss.

| `deploys.yaml`, seed 1 | windows over | slow pages | miss ratio | at 600 s: `questions`' estimate; its homes; the home space of `content` |
| --- | --- | --- | --- | --- |
| 0.6.0 | 1 of 84 | 0.056% | 5.35% | |
| Before | 3 | 0.31% | 5.18% | 238; 1.7; 6.7% |
| **Both changes** | 0 | 0 | 5.30% | 2; 3.1; 10.3% |

The spares cost 2% more fetches. Twenty of the unseen scenarios ran with both changes, [more refetches](refetch.md#a-slow-backend-is-never-idle) and a trial rule for ending budgets. Their slow pages were 1.02 times the earlier ones, which is noise.
Their estimates were no better: 44 of 65 were within 10%, against 46.

## Why a scale model is biased

We fed the lookups of four generated scenarios straight to one shared store, and to scale models of it, with no fleet. In three of them even a model of half the size was biased, toward backends of large values.
So the cause was not the sample's noise. Each figure is the mean error of a backend's misses.

| scenario; the model's scale | `500204`; 1/2 | 1/8 | `500601`; 1/2 | 1/8 |
| --- | --- | --- | --- | --- |
| **As it is** | 12% | 11% | 4.1% | 6.2% |
| The model's learning scaled to its size | 8.9% | 9.9% | 3.2% | 4.9% |
| Both stores evict one entry at a time | 0.7% | 2.9% | 1.4% | 5.9% |
| Neither settles for a near tie between donors | 2.2% | 4.3% | 2.9% | 4.6% |
| The model evicts batches of the real store's size | 0.6% | 3.9% | 1.9% | 3.4% |

A store evicts up to eight entries at once, and fewer if it is small. The batch's size moves the split between backends by a few points of the cache. For a backend whose keys nearly fit, that is a fifth of its misses.
The last row gained nothing at a scale of 1/16, with batches held to a thirty-second of a backend's entries, and a 32 GB cache has a scale of 1/256. The two rows above it would give up what makes the real store's writes cheap.
So **the bias stays**, and `theModelIsWithinATenthForLargeValuesThatNearlyFit` is expected to fail.

We also replayed logged runs through other averages, to cut the lag. They improve a run's mean, but not the figure that an operator reads at one moment, so none was taken.

| 187 backends | the run's mean is within 10% | seconds within 10% |
| --- | --- | --- |
| **A mean over up to 60 s** | 126 | 63% |
| Over 5 s | 140 | 63% |
| The last 3 s of real fetches, with the model's difference over 60 s | 139 | 60% |
| As long as keeps the noise to 5% | 127 | 60% |

## "More space helps"

That forecast divided one step's saving by three seconds of fetches, and `status` hid it if five seconds of fetches were too few. When a backend's keys nearly fit, both are a handful.
With 960 keys of 1 KB in 1 MB it read 0, 82, 89, 90 and 0% within ten seconds. It now covers the last 200 fetches or 60 s, and stays at 0 there. With 1,200 keys it moves by a point at most, where it moved by eight.
