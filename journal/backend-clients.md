# Which client each source uses, and how fast it is

## The problem

A server may have one fetch outstanding for each key, and must know when that fetch is over. So a client must not resend
a request by itself, must let us tell "refused" from "may still be at work", and must let us stop reading a value that is
too large. The server's heap is 1 GB and it exits when that runs out, so one backend's replies must not be able to fill it.

## Choices

These were made from each library's behaviour as we knew it, not from a race between them.

| kind | chosen | passed over |
| --- | --- | --- |
| HTTP | Jetty's client at first, and now [Netty's codec](#http-on-the-servers-loops) | The JDK's resends a `GET` when a pooled connection breaks, and only a JVM-wide property stops it. |
| Redis | Jedis, on our own threads | Lettuce gathers a whole value, up to 512 MB, before we see its length. Jedis lets a subclass read one reply. |
| PostgreSQL | pgjdbc, on the same threads | A connection pool gives neither a bounded queue nor merged batches. |

The two blocking clients share `FetchThreads`. Batches that wait for a connection go out in one request, which is why
four connections are enough by default.

## What went wrong

- **Two statements in one round trip.** The first design sent `set_config('statement_timeout', ..., true)` and the query
  together, so that it would work behind a pooler. The test of the lifetime showed that the timeout never took hold: the
  query ran on until our socket gave up. With `prepareThreshold=-1` the driver also mixed up the two statements' result
  formats (error 08P01). Now the timeout is a session setting, sent again only when it no longer fits.
- **Limits that multiplied.** 16 MB a value on 64 HTTP connections is the whole heap, and so was a 256 MB result buffer
  on four PostgreSQL connections. We gave each HTTP backend 128 MB, and each PostgreSQL statement 32 MB. Those
  still multiplied, by the number of backends: see [the budget](#one-budget-for-arriving-values).

## Speed

All on a shared 32-core AMD EPYC with a load average of 15 to 55, so runs differ by 20% and more.

Unpinned, with 16 callers and 100 B values, the worst gap was PostgreSQL: 50,500 keys/s against 494,000 for bare JDBC.
Pinned to two cores it was 53,400 against 61,600. The guesses, in order:

| guess | trial | result |
| --- | --- | --- |
| Our SQL wrapper is costly | One key, one core, median | 35 µs bare, 45 µs wrapped. Not the gap. |
| Small batches are planned afresh | `pg_prepared_statements` showed no generic plan in use for one key | Forcing one: 45 to 24 µs. Through the source, on one core, 5,200–13,000 became 12,100–19,300 keys/s. **Kept**, except for partitioned tables. It made no difference with 16 callers on two cores (53,400, then 52,100). |
| Four connections are too few | 16 connections | 61,000–65,000 keys/s before, 60,000–66,000 after. Wrong. |
| A thread is woken while our lock is held | Wake it after | 60,000–79,000 became 67,000–80,000; the means, 65,000 and 74,000. **Kept.** |
| The executor's queue is the next lock | A hand-off queue with no lock | 61,000–83,000 against 64,000–81,000. Dropped. |

So most of the unpinned gap remains, and Redis levels off at about the same rate. What is left is probably the two thread
wake-ups in each fetch, which a caller that blocks on its own socket does not pay; that is not proved. A server at the
design's peak makes 15,000 lookups a second over 20 backends, nearly all hits, so we stopped there.

Later, PostgreSQL's running total (a window function) gave way to an equal cap on each value. Alternating runs of 16 callers
with one 100 B key each went from 0.50 and 0.66 of bare JDBC to 0.65 and 0.80. With 16 keys each, 0.44 and 0.46 became 0.44 and 0.54,
and a later run gave 0.53 and 0.43 for the two shapes. So the gain is within the noise, and the simpler SQL is the reason to keep it.
Redis with 100 KB values looked as bad in one run (0.45) and not in the next two (0.94), so we left it.

## One budget for arriving values

A real server with its 1 GB heap, 16 MB values, a client looping on each key, and one healthy HTTP backend beside them:

| backends | before | after 15 s with the budget |
| --- | --- | --- |
| 1 HTTP, 16 keys | Survived. So `max_fetches` was not the limit that mattered. | |
| 10 HTTP, 8 keys each | Out of memory in 2 s | Up. 416 large values served. |
| 20 Redis, 4 keys each | Out of memory in 7 s | Up. 113 served. |
| 12 PostgreSQL, 8 keys each | Out of memory in 3 s | Up. 1,194 served, but sending those slowed the healthy backend's client about tenfold. |

| option | verdict |
| --- | --- |
| A fixed part for each backend | 100 backends would get 2.5 MB each, so none could fetch a large value. |
| One pool, first come first served | One stalled backend takes it all. |
| One pool, where none may hold more than it leaves free | **Chosen.** It needs no list of backends. Any number stalled on 16 MB values leave 16 MB. |
| Wait for room, in place of refusing | A wait blocks the small values behind it on that connection, and chunked replies that each hold a part can wait on each other. Not built. |

Values up to 64 KB are not counted, so the usual ones take no lock and cannot be refused. The PostgreSQL driver gives no size
before it has read a whole result, so there the room is taken first and the query enforces it. That source also reads at most one
row more than it has keys: a query that ignored its parameter could have brought a whole table.

## HTTP on the server's loops

With Jetty a fetch went from the page's loop to the client's selector and pool threads and back, and each source and each feed had its own
threads. We kept the protocol code and put it on Netty's HTTP codec, with our own pool: about 600 lines, which is the price.
Reactor Netty would have saved those, but we did not race it. Jetty's version is at `d517d37`.

One server with four loops and 20 HTTP backends with feeds; 125 pages a second of 50 keys, a fifth of them misses, so about 1,000 requests and
80 polls a second; 2 KB values after 1 to 4 ms. Both builds ran at once on the same four cores, for 20 s after a minute's warm-up.

| | Jetty | Netty, at `2ecce18` | Jetty | Netty, with later changes to the loops and the pool |
| --- | --- | --- | --- | --- |
| cores, whole server | 0.271 | 0.150 | 0.272 | 0.131 |
| requests a second | 918 | 997 | 996 | 944 |
| threads | 270 | 69 | 288 | 34 |
| connections | 77 | 159 | 86 | 101 |
| page p99, ms | 13.3 | 12.0 | 12.8 | 10.7 |
| lookups that failed while warming up | 724 | 105 | 3,678 | 870 |

The profile is now flat: no method of the client is over 3%. The failures that we looked at were timeouts of the first thirty pages, with
other work on the cores. Eight cold starts on quiet cores had none.

- **A connection for each loop multiplies connections.** Opening one whenever the caller's loop had none idle kept 159. Opening one only for a
  loop that has none at all keeps 100. The request never waits for it: it borrows another loop's.
- **Sharing a loop lets one backend slow the pages.** With 48 endless replies, `PING` on that loop took 41 ms in the median, against 0.2 ms
  with Jetty. Netty reads up to 1 MB from each socket in a turn. One read of 64 KB gave 2.7 ms, and one of 128 KB gives 5.8 ms. We took
  128 KB, so that a large value needs fewer turns of a busy loop. With 48 values of 1 MB at a time, the p99 of `PING` is 35 ms, against 26.

## The rise from 9.2 to 13.3 cores

Forty unpooled servers took 9.2 cores at `8b7c7d6`, and 13.3 at `95adef1` on another machine. We guessed at the HTTP client, but `bench` does not
use it: its source is one link to each simulated backend. Run at the same moment on the same four cores, twice
(`bench larkspur-quick.yaml --servers 3 --pool off --warmup 40s --duration 30s`), `8b7c7d6` took 0.62 and 0.65 cores and `d517d37` 0.67 and 0.71,
with 4% more misses. So the code accounts for about 9 of the 45 points, and the rest was probably the machine. Such a server does 91% of its work on
its one loop, so there is no hand-off to remove; 29% is the kernel, and the Java, on the quick compiler only, is flat.

## Speed in 0.4.0

Thousands of keys fetched a second, with no cache in front. In brackets is a bare client that makes none of the checks
above: the JDK's HTTP client, JDBC or Jedis, with a connection for each caller.

| backend | value | 1 caller, 1 key | 16 callers, 1 key | 16 callers, 16 keys |
| --- | --- | --- | --- | --- |
| HTTP | 100 B | 13 (4.6) | 11 (7.5) | 67 (66) |
| HTTP | 100 KB | 5.4 (1.8) | 11 (4.5) | 8.7 (6.7) |
| PostgreSQL | 100 B | 6.8 (11) | 60 (57) | 566 (776) |
| PostgreSQL | 100 KB | 4.0 (5.0) | 10 (7.2) | 13 (12) |
| Redis | 100 B | 6.8 (14) | 72 (113) | 555 (883) |
| Redis | 100 KB | 4.7 (7.4) | 16 (26) | 13 (15) |

One run of `taskset -c 0,1 examples/three-backends/run time` at `7165526`: client and backend share two cores of an AMD EPYC virtual
machine, on Java 17, PostgreSQL 15 and Redis 7.0. The machine was shared and busy, and such figures have moved by up to three times between runs.

Redis, and PostgreSQL with one caller or small values, are mostly slower than their bare clients. A bare caller blocks on its own socket, which a lookup
must not do, so each fetch is handed to a thread and back: under 0.1 ms here. The sources also use 4 connections, not 16.

The tests then passed on PostgreSQL 15 and 18, Redis 7.0 and 8.8, and Valkey 9.1.
