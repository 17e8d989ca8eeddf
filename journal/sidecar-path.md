# How much is there to gain between the client's socket and the engine?

Little. Four sidecars took 300 pages a second each, with JSON values, on five cores of a busy machine. A page took 1,018 µs under the profiler.

| µs | |
| --- | --- |
| 173 | Writes to peers and backends |
| 123 | Sleeping and waking |
| 92 | The 50 lookups, of which 22 copy values and 10 unpack them |
| 55 | Writing the reply |
| 43 | Reads of all sockets |
| 32 | Warming the store |
| 14 | Filling the reply's gaps |
| About 25 | Parsing, splitting keys, the queue, the outbox and the rest of the connection |
| The rest | Peers, fetches, stores, compiling and upkeep |

So the sidecar's own code is about 4% of a page. Parsing in the read buffer, or a table for gaps, could gain 1 or 2%, which these runs cannot resolve. They were not built. [Holding the loop on a core](core-hold.md) gave 6 to 12%.

## What was changed

- A key that hits is no longer made a `Target`, and the arrays that warm the store are the ones that hold the keys. By the profile, that is 1.4 KB a page. Its time did not show.
- A reply of over 64 KB no longer costs the loop an extra turn, to reset a timer.
- `Connection` is split into `Starter`, `Tenure` and `Seat`.

A hit still makes a `Key` and a `Reading`, and a packed hit two arrays. The page's 5 KB is not met: the whole page took 104 KB before these changes, of which 53 were the arrays of packing and unpacking.

## Pages of hits

At 200 B, a third of the time is the wait for the index and the entries, and a quarter is the kernel's. Those two alone are over half of memcached's time. Twice its rate would need fewer misses of the processor's cache for each key, and no change here would give it.

One core, taking turns five times, on a machine with a load of 60 to 100. Figures are the median µs a page, and ranges were 20 to 50% wide. The client checked only each reply's length and end.

| | now | 0.8.0 | memcached | Valkey |
| --- | --- | --- | --- | --- |
| 200 B | 40 | 41 | 46 | 38 |
| 2 KB | 67 | 62 | 73 | 70 |
| 20 KB | 305 | 275 | 252 | 235 |
| 200 B, TLS | 54 | 67 | 63 | 49 |

[20 KB with TLS](tls-cost.md) was measured apart. At 2 KB with TLS, the client hung while it filled memcached, so there is no figure.

## HTTP

| change | result | |
| --- | --- | --- |
| Checking a new JSON value in an array, with the test for no space inlined | 1.6 and 2.2 ns a byte, against 2.3 and 3.6, copy included | Kept. |
| Writing a stream's reply as frames, past Netty's converter | 53 and 146 µs a page, against 56 and 140, side by side | Dropped. Its side branch has been lost. |

HTTP/2 took 1.4 to 1.9 times `MGET`'s time. Its profile is flat too: 12% decodes frames and opens the stream, 9% takes values' fingerprints, and 5% parses the query.
