# Freshness: one number for each value, one for each lookup

## The problem

Promise 1 has many paths: a local hit, a batch, a background refresh, a peer's hit, a peer's fetch, a late joiner to an old
fetch, a caller that skips the cache, a caller that has just written. Other caches have shipped a stale read on nearly each,
one path at a time. A check for each path would have repeated that history.

## What was chosen

Every value carries one instant, its *evidence*: it reflects every write acknowledged before then. Every lookup carries one
instant, the oldest evidence that it will take. A value is handed over if the first is not before the second.

| lookup | oldest evidence that it takes |
| --- | --- |
| ordinary | its start + the longest deadline − 1.99 s |
| skipping the cache | now |
| of a key just dropped | the time of the drop |
| from a peer | when the ask arrived − the age that the asker allows |

So skipping the cache needed no code path of its own, and it still coalesces: it waits for the fetch in flight, finds its
evidence too old, and starts the next. A late joiner is the same case.

The designs passed over here were reasoned about and not built, so there are no numbers for them.

| question | passed over | why |
| --- | --- | --- |
| How does a feed renew millions of entries four times a second? | Rewriting stamps. | An entry only says "renewable". The feed's evidence is one field for the backend, read before the entry. |
| How does a gap discard them? | A generation number in each entry, or clearing the partition. | An entry is renewed only if its own evidence is later than the start of the feed's unbroken run. That takes no bits and no work, and the store keeps what it knows of each key's popularity. |
| How is a fetch that overlapped a change caught? | A flag on the fetch, and a log of recent changes for peers' values. | Both ask the same thing: did this key change after position *p*? One table of 4,096 slots, holding the last offset at which a key of that slot changed, answers for both. A collision costs a refetch, never a stale read. |
| How old is a peer's value? | Its age when the peer replied. | That counts a 400 ms fetch twice. The age is taken from when the ask *arrived*, so it is negative for a value fetched since. The asker counts it back from when it sent. |
| When does a changed hot key refresh? | As the change arrives. | Forty servers would fetch every changed key that they hold, wanted or not. It refreshes on the next hit, so it fetches only keys that are still being read. |

## What we had not foreseen

Redis reports an expired key only when it gets round to deleting it, which can be minutes later. So a feed's silence is not
evidence for a value with a time to live. The options were never to renew such values, which is most of a typical Redis, or a
timer for each, on the heap. Instead the "renewable" bit grew into a 7-bit floating-point span, rounded down, past which
renewal stops. It cost four bits of the stamp's precision and no memory.

A fetch's lease counts from just *before* the source is called, and its lifetime from just *after*. The first version used
one instant for both, so a pause between the two let a retry overlap the original at the backend.

## What review found

A seeded simulation of a whole cell, and about a hundred written fault cases, found no stale or wrong value in the first
version. Review found five faults of another kind, all under trouble that lasts, and each became a test:

| fault | mend |
| --- | --- |
| Expired waiters stayed on a hot key's flight while its backend hung, each pinning a page. | Drop them at each retry and sweep. |
| In the newest-first queue, a hot key kept its first place, sank, and failed every lookup. | A new waiter moves it to the top. |
| A source that answers inside `fetch` recursed through the queue until the stack overflowed. | Such answers add to the dispatch that is running. |
| A home cut off from its backend, and a slow peer that flapped. | See [pool.md](pool.md). |

## What the independent check found

**A name is not a meaning.** Peers and relays knew a backend only by its name. While a new URL was rolled out, an edited server took
old values from a peer that was not yet edited, and its feed renewed them for ever: 13 of 40 keys were still wrong 15 s after both
were edited. Every rule above had been kept, since no *write* had been missed. Asks and relayed feeds now carry a hash of the settings
that decide the values, and an app that changes its loader gives a `version`.

**A drop has no allowance for drift.** A peer measures an age on its own clock. The lease's 10 ms margin covered that, but "nothing
from before this drop" did not, in 2 seeds of 1,000. A peer's age is now lengthened by 1%.

## A lock held for a whole batch

Changes were applied under the lock that every arriving value needs. In a write storm batches of 8,192 keys follow each other, so an
event loop could wait for one batch for each value. Late pages in chaos runs clustered around storms, which is why we looked; we did
not catch the stall in a profile. Now only the marking of the 4,096 slots is under that lock, and entries are restamped outside it.
[The checker](checker.md#the-campaigns-of-040) has the runs since. The slots were later [replaced](bulk-loss.md#changes-to-other-keys).
