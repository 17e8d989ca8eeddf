# How does a page go over HTTP?

## The problem

Redis's replies come in order, and ioredis, node-redis and Lettuce share one connection by default. On a storefront of 20 backends at 300 pages a second, node-redis had a p99 of 223 ms, against 105 ms with a pool.
`status` blamed "(outside)".

## One port

| design | for | against |
| --- | --- | --- |
| The operator's `--http` port | It exists. | It has one thread, one answer a connection, and is off by default. |
| A third port | Nothing to detect. | One more flag, Service port, balancer and firewall rule. |
| **The sidecar's port, told by the first bytes** | Every server has it after an upgrade, with one limit on connections. | A refusal must wait up to 100 ms to learn which protocol to use. |

No key begins with a slash, so no command that could be served looks like HTTP. The Redis port refused HTTP so that a web page could not drop keys. HTTP cannot drop, but a page could read through a rebound name, so a request with `Origin` is refused.

## One page path

`Connection` and all below it moved to the package `sidecar`. A protocol gives a `Conversation` and a `PageWriter`. The store still copies a hit once, into the buffer that the socket sends.

- An HTTP/2 stream is a `Connection` of its own, so it has the same admission, memory account and check, with no second queue. That costs about 12 µs a page.
- A streamed reply leaves as pieces, each of which is a `Reply` and is checked as one.
- A stream's bytes can wait in Netty's flow controller, behind other streams, after they have been checked. So a stream is reset when its first value goes stale. Sending one reply at a time would have let one unread stream stop the others.

Two wrong guesses. Closing a Netty stream whose request has ended does not reset it, and all its data is still sent; a test showed that. And the reset's first code was `CANCEL`, which Node takes for a normal end.

`MGET` cost the same before and after the move, as far as a busy machine could tell: 65 and 109 µs before for 50 values of 600 bytes, and 80 and 83 µs after.

## JSON values

A value that is put into the reply unchecked can close its own object and open another key's. The figures are a server's processor time over HTTP/1.1, as a multiple of `MGET`'s.

| design | 50 × 600 B | 50 × 20 KB | 4 × 500 KB | verdict |
| --- | --- | --- | --- | --- |
| Base64 | 1.35 | 1.50 | 2.85 | The app must parse twice. Kept as an option. |
| A length before each value | 1.13 | 1.02 | 1.26 | No stock parser reads it. Kept as `raw`. |
| Check each value on each page | 1.94 | 6.24 | 6.08 | 2.4 ns a byte, though strings go eight bytes at a time. |
| **Remember the verdict by a keyed fingerprint** | 1.39 | 1.44 | 1.40 | 8 MB. A value's first page still pays for the check. |
| Remember it by CRC32C | | | | Whoever writes two values can make them collide. Not built. |
| Keep the verdict in the store's entry | | | | It needs no hashing, but changes the entry's format for one protocol. Not built. |

The check is stricter than the standard. A value that is nested 2,000 deep is JSON, but Python's parser would fail on it, and so on the whole page.

## Warming up

A page over HTTP in every turn of the rehearsal took a start from 14 to 16 s to 22 to 24 s, on three shared cores. Fewer pages over HTTP/2 saved nothing. One turn in eight keeps the code that runs once a page below the optimiser's threshold, and took a start from 19 to 21 s to 25 to 29 s, on a busier machine and with other changes in the newer build. So HTTP still adds about a third.

## Shared connections

A page that waited longest behind another page now gives no blame. Charging it to the backend that the other page waited for would be causal, but would make a client's setting move cache space, and the allocator's model takes blame to come from a page's own misses.
The sidecar counts the pages that missed their goal only by that wait, under that backend, so the report's format did not change. On the storefront above, `status` said 13.8 pages a second, and the client saw 20 slow pages a second, against 1 with a pool.

## Major pages in a backlog

A connection's rank was not known until its turn. It is now read from the first 128 bytes of a command, or from the parsed body, and only when there is a backlog. A major page then has a second place, in a short queue that is served first for a bounded time.
Sorting the one queue by rank would have hidden its oldest page, by whose age pages are refused.

## The cost of each form of reply

The table gives a server's processor time for a page of hits, as a multiple of the time for an `MGET`. The values are JSON.

| page | `MGET` | `json` | `raw` | `base64` | `json`, HTTP/2 | `raw`, HTTP/2 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 × 200 B | 29 µs | 1.3 | 1.4 | 1.3 | 1.7 | 1.8 |
| 10 × 200 B | 34 µs | 1.5 | 1.2 | 1.4 | 1.8 | 1.8 |
| 50 × 600 B | 84 µs | 1.4 | 1.2 | 1.5 | 1.6 | 1.5 |
| 500 × 100 B | 362 µs | 1.4 | 1.4 | 1.5 | 1.7 | 1.6 |
| 50 × 20 KB | 565 µs | 1.4 | 1.0 | 1.5 | 1.9 | 1.5 |
| 4 × 500 KB | 923 µs | 1.4 | 1.1 | 2.5 | 1.8 | 1.5 |

Each figure is the median of three runs of `node server/src/test/node/cost.mjs 7000`, on three cores of a busy AMD EPYC machine, with no TLS.
