# Where does a lookup's processor time go?

This is open. It has the profile that the next design must answer.

## The measurement

Six sidecars in three zones took 250 pages a second each, with a tenth of `peak.yaml`'s keys and 6% misses. They shared six cores of a busy machine. A sampling profiler ran for 15 s: on four servers for time, and on two for allocation.
A page took about 630 µs and allocated 60 KB.

| time | part |
| --- | --- |
| System calls: sends 13%, reads 4%, waits 4% | 21% |
| The JVM's own threads, mostly still compiling | 14% |
| The store | 14% |
| Peers, routes and links | 14% |
| The sidecar, less its write | 8% |
| Statistics | 5% |
| Fetching, and the source | 5% |
| Freshness | 3% |
| The engine | 2% |
| Netty, and everything else | 14% |

| allocated for a page | KB |
| --- | --- |
| Keys and values that are copied out of peers' frames | 13 |
| Values from backends | 3.6 |
| Reports to the controller, which are made whether or not pages come | 5 |
| A `Key`, a `Reading` and a `Target` for each lookup | 5.5 |
| A `Dispatch` and its lists for each frame | 2 |
| The arrays that warm the store | 2 |
| About forty other places, each under 1 KB | the rest |

## What it shows

**The profile is flat.** No method of ours takes over 1.5%, and the heaviest are loads that wait for memory. So no handful of local changes can halve the time: at this rate the processor's caches are cold, and each object on the way is one more wait.
The changes that can are those that shorten the whole way.

1. A value from a peer is copied four times: from the socket to the heap, to the store, to the reply, and to the socket. It could go from the read buffer to the store and the reply.
2. A miss is a `Search` with an `Ask`, a `Need`, an `Outcome`, several `Evidenced` and a lambda in a `Dispatch`. [Its fields are few and fixed](kinds-of-page.md#the-whole-path-of-a-miss), so they can be rows of a table that the loop owns.
3. A hit makes three objects, which a cursor over the request's bytes would not need.
4. Reports can be built in place.
