# Which client each source uses, and how fast it is

## The problem

A server may have one fetch outstanding for each key, and must know when that fetch is over. So a client must not resend
a request by itself, must let us tell "refused" from "may still be at work", and must let us stop reading a value that is
too large. The server's heap is 1 GB and it exits when that runs out, so one backend's replies must not be able to fill it.

## Choices

These were made from each library's behaviour as we knew it, not from a race between them.

| kind | chosen | passed over |
| --- | --- | --- |
| HTTP | Jetty's client | The JDK's resends a `GET` when a pooled connection breaks, and only a JVM-wide property stops it. |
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
  on four PostgreSQL connections. HTTP replies now draw on a 128 MB allowance. PostgreSQL keeps a running total in the
  query and withholds what passes 32 MB, which costs up to 7 µs for 16 small values.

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
