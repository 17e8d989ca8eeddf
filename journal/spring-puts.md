# What does a put do in a served cache?

In 0.9.0 a put was an eviction. That is right for a copy, but [lost every login code](bugs/put-beside-cacheable-is-lost.md) that a `@Cacheable` method was to read back. Two things are wanted: an instance reads its put back, as on Caffeine, and no value is served 2 s after a write has replaced it. A code and a copy make the same calls.

| option | verdict |
| --- | --- |
| Refuse each put until a property declares the cache | Not built. `@CachePut` beside `@Cacheable` is ordinary, and such apps would stop. |
| Leave each cache that has a put to its manager | Not built. Those apps would lose their bound. |
| Keep every put until an eviction is heard | Not built. With no change table, or after a crash between a write and its eviction, a copy would stay for its time to live. |
| Run the method, and keep the put while the method's answer stays the same | Not built. A write between the put and the first such run is missed for good. |
| Keep the put if the method gives null | Not built. It brings back a row that was deleted unheard, and still loses a count whose method gives 0. |
| **Keep a put for good where no write can outdate it, and elsewhere for as long as it is known to be current** | Built. |

`SourceSearch` proves from bytecode that a cached method reads nothing. If that holds for all a cache's methods, there is no backend, so the 2 s have nothing to apply to. Those puts go in the app's own Caffeine cache, with its expiry. In any other cache the method can give the truth, so a put is an ordinary entry that is dropped on any doubt.

## Outlasting its own eviction

A put must evict on other instances, and its own instance hears that row too.

| option | verdict |
| --- | --- |
| Count the rows that this instance has sent, and pass over as many | A wrong guess. A feed may merge repeats of a key, so another instance's row could hide in ours. |
| Send a marker after the row, and pass over all that comes before it | Not built. A write that commits during the put's transaction comes before the marker, and the put's value may lack it. |
| A second row that signs the first | Not built. An instance of 0.9.0 signs nothing, and its row could merge with ours. |
| **One signed row, which begins with the key's group** | Built. 0.9.0 takes any row that begins with a brace for a write to that group, in every cache. So the two releases hear each other, at the cost of some misses during an upgrade. |

Passing over its own rows also took away the 2 s after a change in which an instance renews no load. That was noticed only on rereading, and `AsideCache.spanAfterUnnamed` puts it back.

## What an independent test then found

A model-run test of the first version found these faults, most of them new with it.

| fault | cause | fix |
| --- | --- | --- |
| A put was stored over a later eviction, from a hook after its commit: 49 of 49 reads were old. | Only other threads' evictions barred a put. | Whatever a call runs can bar its put, and so can the suspension of its transaction. |
| A commit that timed out, and took effect later, was never seen by its own instance. | The instance passed over its signed row. | A row has its time. Once a commit has thrown, all earlier rows are heeded. |
| A warm-up job's put made a replaced price last. | A put was dated from its own call. | It is dated from its request, and a job's from an hour ago. |
| In a cache with no source, a second refresh, another instance's start, and puts on A, B and A each lost values. An eviction at a reset of the feed was missed. | Other instances' rows ended such values, by an order that the feed does not keep. | That mechanism is deleted. Those values are left to the manager, as with Caffeine. |
| A transaction-aware manager's put outlived a rollback. | Its decorator was taken off. | A cache with no source keeps it. |
| An app behind a `socketFactory` lost its feed. | The list of known options lacked it. | With that option, all are passed on. |
| A cache that is filled by `get` and `put` evicted itself: 70 loads of 10 keys in 12 s. | That put's row was unsigned. | It is signed. |
| Codes were still lost if the cached method used a logger field, a `@Value` or a builder. | The search took those for a source. | It knows them. Any other call still counts as a source. |

## Cost

Time of one call in µs, with both releases as processes on four cores of a busy machine, the first compiler only, and PostgreSQL. Each figure is the best of six rounds, and the releases took turns. Hits and misses are within the noise. Writes may be a fifth slower, and the first run was worse.

| call | 0.9.0 | now |
| --- | --- | --- |
| A hit of one record | 4.4, 6.1, 6.0 | 4.9, 3.9, 4.0 |
| A hit of 200 records | 44, 42, 60 | 64, 40, 51 |
| A miss | 10.4, 11.6, 14.6 | 11.5, 10.5, 10.3 |
| A transaction with `@CacheEvict` | 503, 530, 611 | 839, 656, 627 |
| A transaction with `@CachePut` | 548, 529, 569 | 1,052, 637, 610 |

## What is left

A put by hand, or outside a transaction, in a cache that has a source, ends within 2 s. If its value was saved nowhere, it is lost, and the log says once that this can happen. Such a put cannot be told from a copy that a direct write has since replaced, and the bound comes first.

A put in a cache with no source has no bound: another instance's eviction or put does not end it, as on Caffeine. And a code that the cached method itself makes up is a load, which lasts under 2 s unless its cache is renewed.

A `@CachePut` that returns another type than its cache's `@Cacheable` worked in 0.9.0, and now fails as it does on Caffeine. One of this project's own tests did that.
