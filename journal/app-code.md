# The app's own code

## The problem

An embedded cache runs loaders, codecs, feeds and callbacks that it did not write. In 0.4.0 an async loader ran on whichever thread sent
its batch, a feed on the timer's, and all callbacks on one pool with a thread for each core. We wrote 21 cases (`AppCodeCasesTest`), and 17
fail on 0.4.0: an `Error` left futures incomplete for good, a feed that blocked stopped every deadline, and loaders saw another caller's tenant.

Our first test of blocked callbacks passed on 0.4.0. It blocked on a `CompletableFuture`, which a fork-join pool sees and makes up for with a new
thread. On a semaphore it fails, as a sleep or a socket would.

## One rule

The engine's threads run none of the app's code. That includes the less obvious kinds: cancelling the app's future runs its callbacks, the app's
executor may be `Runnable::run`, and the app may hold the monitor of its `Page`.

| option | verdict |
| --- | --- |
| A larger fixed pool | Moves the number at which it fails. |
| A pool for each backend | Isolates, but 20 backends each keep their own idle threads. |
| One pool that adds a thread when its queue stalls | Not built. It needs a watchdog, and each stall costs the others its period. |
| **One cached pool, of which each backend may take so many threads (`Lane`)** | Chosen. No task waits for another backend's, and the last thread used is used next. |

Loaders and callbacks have a pool each, so that a callback's thread-locals cannot reach a loader. A `Source` or feed counts as the app's
unless it is marked `NonBlocking`, as ours are. The price is a hand-off for `buildAsync`, and a second when its future completes: encoding on the
thread that completed it would use that thread's class loader, which in a Boot jar is wrong for the common pool.

Past 256 blocked callbacks, a backend's further callbacks queue without limit. Nothing can fail them without running them.

## Who completes a miss

A caller that waits decodes its own value, so it depends on no pool. That alone gained nothing. A page's other misses end while the caller
waits for the first, and each still woke a thread. So they are left for the caller, and a sweep every 5 ms hands over any that gain
a callback or reach half their deadline.

One thread, pages of 38 hits and 12 misses over 20 backends, answered after 0.5 to 3 ms; 3,000 pages, two runs. The machine was
overloaded, so trust the sleeps (voluntary context switches) more than the times.

| for each page | sleeps, own source | µs of processor | sleeps, `buildBulk` | µs of processor |
| --- | --- | --- | --- | --- |
| 0.4.0 | 15.7, 15.6 | 481, 491 | 35.2, 35.2 | 896, 944 |
| Lanes, with every future handed over | 17.1, 17.1 | 499, 490 | 33.8, 34.9 | 599, 680 |
| Futures left for a waiting caller | 5.0, 5.1 | 432, 411 | 23.9, 22.9 | 554, 537 |

The middle row is the last with `Page.leaveForCaller` always false. Allocation did not move: 37 KB a page, and 43 KB with loaders.
The price is that `allOf` over a future that was left can be 5 ms late, since `allOf` tells a future nothing. Every other way of asking completes it at once.

With both versions in one JVM, in alternating turns, a page of 50 hits took 2 to 4% more processor time than on 0.4.0. With 12 misses from a source that
answers at once it took 1 to 11% more. Both include the new engine and store. `micro embedded` was too noisy to tell: over four pairs of runs, typed hits were
0.98 to 1.21 of Caffeine's, against 0.93 to 1.77 on 0.4.0, and lower in three pairs.

## A loader that reads the cache

A card built from a cached price can be 2 s old when it is made, and the cards' feed then vouches for it for good.

| option | verdict |
| --- | --- |
| Track which entries each entry was built from | A graph across servers, for a rare use. |
| Make the inner lookup fresh, and never renew the outer value | Right, but both backends quietly lose their caching, and recursion still exhausts the threads. |
| **Refuse, naming both backends** | Chosen. It costs a hit one `instanceof` on the current thread. |

The load fails even if the loader catches the refusal, or "price unknown" would be cached. A lookup that a loader hands to another thread is not seen.
An inheritable thread-local would mark only threads that the loader created, and would mark a shared pool's for good. Spot checks catch it instead: in a test, a thousand cards
built from one price are fresh again in about 15 s. If few keys are affected they take far longer.

## A change announced before its commit

`ChangeLog.write` takes the write and announces afterwards. That is not enough inside `@Transactional`, where the commit comes after the method returns. The starter therefore
provides `Transactions`, and `append` and `invalidate` repeat themselves when the transaction ends, even if the commit threw. Code written for 0.4.0 becomes
safe with no edit. That left transactions that we cannot see: plain JDBC, Jakarta's, reactive ones.

| option | verdict |
| --- | --- |
| Leave them to spot checks | The first choice. But only a read between the change and its commit goes stale, so few entries are, and checks find those slowly. |
| Name the key in every answer for some seconds | Keeps promise 1 for such a transaction, at four fetches a second for each hot key that changed. Not built. |
| Do not renew a value that is unchanged after its change | Would serve any feed, but needs the old entry, which may be gone. Not built. |
| **Repeat the change after 1 s and after 10 s** | Chosen. It costs at most two more fetches a change, and `appendCommitted` saves them. |

This bounds the harm and is no proof. The old value lasts until the first repeat after the commit, and up to 2 s more if nothing refetches it. A commit later than 10 s is left to spot checks.

## What kept a closed app's classes loaded

We expected the threads. Ending them left four more holders, found by listing thread-locals and by walking heap dumps from their roots.

| holder | fix |
| --- | --- |
| Our hit buffer, in a container thread's thread-local | A weak reference. |
| Netty's and Jackson's thread-locals, on the thread that opened the server | Open and close on a thread that then ends. |
| The JDK's cache of the last record whose `equals` it linked, on 17 and 25 | On close, link one for `String`. This appeared when other code began to compare two `Position`s. |
| Netty's listener on the flight recorder | `EmbeddedServer` defaults `io.netty.jfr.enabled` to false. An app that makes its own `Network` in a container must set that itself. |

## Memory

A cache is refused unless it fits beside the largest heap and 256 MB. A sidecar with a cache of 1,536 MB and a 1 GB heap took 2.7 GB, so about 200 MB is neither.
