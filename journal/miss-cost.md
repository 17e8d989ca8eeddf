# What does a miss cost, beside the backend's usual client?

The aim is under twice that client's processor time. It is met in most shapes at HTTP and gRPC services, and missed at databases. PostgreSQL is furthest from it. [The last section](#keeping-postgresqls-plan) has the current figures for databases, and [the one before](#the-figures-of-070) has the rest.

The earlier timing called bare sources. `scripts/time-sources` times whole misses as users make them, storing included, so its ratios are higher: a small MySQL miss is up to 7 times JDBC in the sidecar, not 4.5.

## Method

The usual clients are Apache HttpClient with Jackson, a generated gRPC stub, prepared JDBC statements and Jedis. `mysql` is MariaDB. Each client ends with the same strings, whose length and start are checked.
For `http`, `grpc` and `redis-cluster` the usual client makes a call for each key. No backend has a feed, so a feed's checks are left out.

Times are summed over a process's threads, with the kernel and the collector, and without the compiler or the backend. The sidecar's ratio leaves out its client, which has its own column.

The first version warmed up by time. On loaded cores that left the code cold, and gave ratios of up to 25. It now warms up with whole laps of the keys.

## The first figures

In µs a key, with the ratio in brackets. One run each, with everything on two cores of a virtual machine whose other cores had a load of 60 to 100. Small values had 5 laps a row, and most large values 3.
Large values ran two backends at once, and their few laps leave some code cold. Rows that are missing were cut off by a limit of 110 s. Another run of small Redis, with one lap on busy cores, gave ratios of 3.5 to 14.5, so read these as rough.

| backend | value | keys in a page | callers | usual client | from Java | in the sidecar | in its client | failed pages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| http | 100 B | 10 | 8 | 42.2 | 63.8 (1.5) | 60.1 (1.4) | 8.6 | 0 |
| http | 100 B | 1 | 8 | 41.0 | 91.8 (2.2) | 94.1 (2.3) | 38.8 | 0 |
| http | 100 B | 1 | 1 | 88.9 | 179.1 (2.0) | 183.1 (2.1) | 59.3 | 0 |
| http | 100,000 B | 10 | 8 | 165.1 | 288.0 (1.7) | 211.0 (1.3) | 84.1 | 0 |
| http | 100,000 B | 1 | 8 | 141.7 | 332.9 (2.4) | 213.4 (1.5) | 115.6 | 0 |
| http-batch | 100 B | 10 | 8 | 3.3 | 14.7 (4.5) | 11.0 (3.3) | 3.6 | 0 |
| http-batch | 100 B | 1 | 8 | 27.9 | 54.1 (1.9) | 51.2 (1.8) | 19.5 | 0 |
| http-batch | 100 B | 1 | 1 | 45.8 | 135.2 (3.0) | 129.3 (2.8) | 37.8 | 0 |
| http-batch | 100,000 B | 10 | 8 | 237.1 | 493.4 (2.1) | 262.6 (1.1) | 229.2 | 0 |
| http-batch | 100,000 B | 1 | 8 | 366.2 | 823.5 (2.2) | 386.9 (1.1) | 289.5 | 0 |
| http-batch | 100,000 B | 1 | 1 | 407.0 | 616.0 (1.5) | 560.4 (1.4) | 320.3 | 0 |
| grpc | 100 B | 10 | 8 | 53.4 | 43.1 (0.8) | 44.1 (0.8) | 5.0 | 0 |
| grpc | 100 B | 1 | 8 | 67.6 | 107.9 (1.6) | 103.9 (1.5) | 34.7 | 0 |
| grpc | 100,000 B | 10 | 8 | 286.6 | 451.9 (1.6) | 513.1 (1.8) | 107.0 | 0 |
| grpc | 100,000 B | 1 | 8 | 401.1 | 818.3 (2.0) | 855.8 (2.1) | 178.3 | 0 |
| grpc | 100,000 B | 1 | 1 | 476.6 | 594.6 (1.2) | 1161.4 (2.4) | 168.8 | 0 |
| grpc-batch | 100 B | 10 | 8 | 13.3 | 30.8 (2.3) | 28.3 (2.1) | 7.5 | 0 |
| grpc-batch | 100 B | 1 | 8 | 76.8 | 130.4 (1.7) | 131.9 (1.7) | 35.5 | 0 |
| grpc-batch | 100 B | 1 | 1 | 240.1 | 345.4 (1.4) | 569.2 (2.4) | 112.5 | 0 |
| grpc-batch | 100,000 B | 10 | 8 | 165.6 | 354.2 (2.1) | 460.9 (2.8) | 84.7 | 0 |
| grpc-batch | 100,000 B | 1 | 8 | 454.1 | 1170.8 (2.6) | 1075.0 (2.4) | 201.7 | 0 |
| grpc-batch | 100,000 B | 1 | 1 | 222.0 | 1074.8 (4.8) | 1387.5 (6.3) | 205.0 | 0 |
| postgres | 100 B | 10 | 8 | 1.3 | 7.9 (6.3) | 11.2 (9.0) | 2.3 | 0 |
| postgres | 100 B | 1 | 8 | 11.6 | 77.4 (6.7) | 107.8 (9.3) | 34.8 | 0 |
| postgres | 100 B | 1 | 1 | 33.1 | 180.2 (5.4) | 211.8 (6.4) | 47.5 | 0 |
| postgres | 100,000 B | 10 | 8 | 111.0 | 284.7 (2.6) | 236.3 (2.1) | 96.3 | 0 |
| postgres | 100,000 B | 1 | 8 | 128.7 | 664.9 (5.2) | 608.2 (4.7) | 170.8 | 0 |
| postgres | 100,000 B | 1 | 1 | 77.0 | 541.8 (7.0) | 860.1 (11.2) | 183.4 | 0 |
| mysql | 100 B | 10 | 8 | 1.9 | 8.8 (4.6) | 13.2 (7.0) | 2.9 | 0 |
| mysql | 100 B | 1 | 8 | 12.6 | 37.3 (3.0) | 54.3 (4.3) | 18.4 | 0 |
| mysql | 100 B | 1 | 1 | 34.3 | 132.6 (3.9) | 195.5 (5.7) | 46.1 | 0 |
| mysql | 100,000 B | 10 | 8 | 118.9 | 394.9 (3.3) | 353.5 (3.0) | 139.8 | 0 |
| mysql | 100,000 B | 1 | 8 | 170.9 | 908.1 (5.3) | 928.0 (5.4) | 276.6 | 0 |
| mysql | 100,000 B | 1 | 1 | 252.5 | 1443.1 (5.7) | 1513.1 (6.0) | 412.6 | 0 |
| redis | 100 B | 10 | 8 | 2.4 | 11.3 (4.7) | 10.2 (4.2) | 2.5 | 0 |
| redis | 100 B | 1 | 8 | 16.3 | 46.6 (2.9) | 49.2 (3.0) | 20.2 | 0 |
| redis | 100 B | 1 | 1 | 52.5 | 198.4 (3.8) | 289.7 (5.5) | 83.4 | 0 |
| redis | 100,000 B | 10 | 8 | 104.9 | 215.0 (2.0) | 280.4 (2.7) | 156.4 | 0 |
| redis | 100,000 B | 1 | 8 | 93.4 | 274.3 (2.9) | 453.5 (4.9) | 161.1 | 0 |
| redis | 100,000 B | 1 | 1 | 87.5 | 428.4 (4.9) | 597.9 (6.8) | 173.6 | 0 |
| redis-cluster | 100 B | 10 | 8 | 20.7 | 27.7 (1.3) | 26.6 (1.3) | 5.9 | 0 |
| redis-cluster | 100 B | 1 | 8 | 29.2 | 79.6 (2.7) | 70.8 (2.4) | 21.7 | 0 |
| redis-cluster | 100 B | 1 | 1 | 20.9 | 86.5 (4.1) | 113.2 (5.4) | 27.3 | 0 |
| redis-cluster | 100,000 B | 10 | 8 | 129.7 | 308.8 (2.4) | 285.5 (2.2) | 110.2 | 0 |
| redis-cluster | 100,000 B | 1 | 8 | 100.4 | 282.3 (2.8) | 550.8 (5.5) | 158.0 | 0 |
| redis-cluster | 100,000 B | 1 | 1 | 84.8 | 438.5 (5.2) | 464.5 (5.5) | 137.8 | 0 |

## What was tried

PostgreSQL was worst. Of 276 samples of its fetch threads, 114 were in the statement and 103 in the cache's taking of the answer. Parsing the slots' names alone had 21.

A fetch now sends no catalog sums where no feed needs them, sets its limits with no arrays, parses the slots' names only when they change, and builds its SQL with no formatter. These were not timed one by one.

| PostgreSQL, 100 B | before | after |
| --- | --- | --- |
| The fetch thread alone, µs a fetch, in two runs side by side on loaded cores | 194, 203 | 126, 141 |
| A whole miss from Java, as a ratio, in the three shapes | 6.4, 6.7, 5.4 | 6.3, 6.7, 5.4 |
| The same in the sidecar | 8.2, 8.2, 6.7 | 9.0, 9.3, 6.4 |

So no gain shows in a whole miss. The change stays because it sends the database fewer statements.

## Where the time goes

**The hand-off alone misses the aim.** A lookup ends at its deadline while its fetch goes on, so the fetch runs on another thread. The script now also times the usual client behind a plain thread pool, with no cache.
With small values that takes 1.7 to 4.1 times the direct call at Redis, MariaDB and PostgreSQL.

These are shares of an embedded miss of 100 B, from async-profiler at `d49c0a1a`, without the compiler. Each column has 570 to 1,000 samples, on loaded cores.

| % of the time | PostgreSQL, one key | PostgreSQL, ten keys | MariaDB, ten keys | Redis, one key | JSON batch, ten keys |
| --- | --- | --- | --- | --- | --- |
| The statement or request, with the driver and its socket calls | 29 | 21 | 16 | 15 | 33 |
| Parking the caller, and waking it | 25 | 17 | 18 | 28 | 10 |
| Storing the values | 4 | 12 | 13 | 6 | 13 |

The rest is spread over the page, the lookup and the fetch queue. So a source that cost nothing would save a third at most.

**PostgreSQL itself works much longer.** A fetch is five statements, and the user's query is planned each time, since a kept plan can give old values. By the server's own log, on loaded cores, a fetch took 880 µs: 420 to parse and plan the query,
55 to run it, 185 to check the session, and 220 for the transaction and its limits. JDBC's prepared query took 6 µs. Logging adds to both.
That time is not in the ratios. But the database shares the timed cores, and a miss of one key takes two or more times as long beside PostgreSQL as beside Redis, though most of its code is the same. Cold processor caches are the likely reason, which was not proved.

| tried | result |
| --- | --- |
| Waking the fetch thread that rested last, and not each in turn | Medians of 124, 24 and 224 µs a key against 141, 25 and 284, in six alternate laps of each shape. It won 10 pairs of 18, which is noise. Not kept. |
| No timer for a lookup outside a page | The profile put that timer at 14% of a lone caller's miss. It is gone, but the gain was not timed by itself. |
| A longer warm-up for large values | They had warmed up on 8,000 keys, which left the code cold. PostgreSQL's ratios went from 2.1-11.2 to 2.3-3.8. That corrects the method, and is no gain in the product. |

Speaking Redis and SQL on the sidecar's own loop would remove its hand-off. That needs clients of our own, and was not built.

## The figures of 0.7.0

`LAPS=4 scripts/time-sources` at `068dc72a`, in one run on three cores, which other tests and simulations shared. With small values the ratios at both SQL databases are **worse than in the first figures**, which had two cores.
Three cores gave PostgreSQL ratios of 10.5 to 30 at `d49c0a1a` too, so the set-up is the likely cause. Another run, at `42830af3`, gave 9.3 to 18.3 at PostgreSQL, 3.8 to 9.8 at MariaDB and 1.7 to 8.2 at Redis.

| backend | value | keys in a page | callers | usual client | on another thread | from Java | in the sidecar | in its client | failed pages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| http | 100 B | 10 | 8 | 45.5 | 40.3 (0.9) | 44.7 (1.0) | 50.1 (1.1) | 5.4 | 0 |
| http | 100 B | 1 | 8 | 32.9 | 55.5 (1.7) | 51.2 (1.6) | 51.8 (1.6) | 19.1 | 0 |
| http | 100 B | 1 | 1 | 48.7 | 125.1 (2.6) | 152.1 (3.1) | 141.5 (2.9) | 48.2 | 0 |
| http | 100,000 B | 10 | 8 | 139.9 | 155.6 (1.1) | 205.2 (1.5) | 213.0 (1.5) | 84.2 | 0 |
| http | 100,000 B | 1 | 8 | 191.2 | 248.2 (1.3) | 263.4 (1.4) | 226.5 (1.2) | 114.2 | 0 |
| http | 100,000 B | 1 | 1 | 168.2 | 339.8 (2.0) | 359.2 (2.1) | 389.9 (2.3) | 156.7 | 0 |
| http-batch | 100 B | 10 | 8 | 5.6 | 10.8 (1.9) | 15.8 (2.8) | 15.0 (2.7) | 4.2 | 0 |
| http-batch | 100 B | 1 | 8 | 50.7 | 90.7 (1.8) | 76.1 (1.5) | 65.4 (1.3) | 23.4 | 0 |
| http-batch | 100 B | 1 | 1 | 63.9 | 79.3 (1.2) | 171.0 (2.7) | 141.7 (2.2) | 60.9 | 0 |
| http-batch | 100,000 B | 10 | 8 | 317.2 | 319.8 (1.0) | 453.9 (1.4) | 288.4 (0.9) | 312.5 | 0 |
| http-batch | 100,000 B | 1 | 8 | 289.2 | 351.0 (1.2) | 496.9 (1.7) | 322.4 (1.1) | 299.5 | 0 |
| http-batch | 100,000 B | 1 | 1 | 318.4 | 407.5 (1.3) | 540.0 (1.7) | 357.0 (1.1) | 280.6 | 0 |
| grpc | 100 B | 10 | 8 | 68.8 | 79.8 (1.2) | 44.0 (0.6) | 45.0 (0.7) | 5.1 | 0 |
| grpc | 100 B | 1 | 8 | 52.6 | 64.7 (1.2) | 67.7 (1.3) | 85.0 (1.6) | 24.7 | 0 |
| grpc | 100 B | 1 | 1 | 144.8 | 272.8 (1.9) | 217.4 (1.5) | 284.3 (2.0) | 59.8 | 0 |
| grpc | 100,000 B | 10 | 8 | 340.8 | 327.0 (1.0) | 404.2 (1.2) | 391.5 (1.1) | 107.5 | 0 |
| grpc | 100,000 B | 1 | 8 | 398.3 | 423.1 (1.1) | 589.2 (1.5) | 586.0 (1.5) | 189.0 | 0 |
| grpc | 100,000 B | 1 | 1 | 461.2 | 764.7 (1.7) | 553.4 (1.2) | 760.9 (1.6) | 181.0 | 0 |
| grpc-batch | 100 B | 10 | 8 | 7.5 | 12.5 (1.7) | 19.4 (2.6) | 22.1 (3.0) | 5.0 | 0 |
| grpc-batch | 100 B | 1 | 8 | 79.0 | 105.2 (1.3) | 91.3 (1.2) | 114.5 (1.4) | 29.1 | 0 |
| grpc-batch | 100 B | 1 | 1 | 125.6 | 169.9 (1.4) | 171.8 (1.4) | 260.3 (2.1) | 50.3 | 0 |
| grpc-batch | 100,000 B | 10 | 8 | 178.4 | 174.5 (1.0) | 316.4 (1.8) | 423.3 (2.4) | 104.0 | 0 |
| grpc-batch | 100,000 B | 1 | 8 | 244.6 | 281.2 (1.1) | 282.7 (1.2) | 254.0 (1.0) | 102.4 | 0 |
| grpc-batch | 100,000 B | 1 | 1 | 313.5 | 384.3 (1.2) | 592.3 (1.9) | 632.6 (2.0) | 157.3 | 0 |
| postgres | 100 B | 10 | 8 | 1.8 | 5.6 (3.2) | 20.0 (11.4) | 22.4 (12.7) | 6.0 | 0 |
| postgres | 100 B | 1 | 8 | 12.5 | 51.7 (4.1) | 109.5 (8.8) | 138.4 (11.1) | 41.4 | 0 |
| postgres | 100 B | 1 | 1 | 18.0 | 44.5 (2.5) | 312.4 (17.3) | 285.0 (15.8) | 62.8 | 0 |
| postgres | 100,000 B | 10 | 8 | 62.4 | 74.1 (1.2) | 146.1 (2.3) | 167.2 (2.7) | 80.7 | 0 |
| postgres | 100,000 B | 1 | 8 | 109.2 | 178.5 (1.6) | 374.7 (3.4) | 361.4 (3.3) | 137.3 | 0 |
| postgres | 100,000 B | 1 | 1 | 146.2 | 258.1 (1.8) | 556.0 (3.8) | 508.2 (3.5) | 168.4 | 0 |
| mysql | 100 B | 10 | 8 | 2.4 | 6.7 (2.8) | 18.4 (7.8) | 19.6 (8.3) | 5.1 | 0 |
| mysql | 100 B | 1 | 8 | 15.1 | 57.1 (3.8) | 76.3 (5.0) | 116.4 (7.7) | 36.5 | 0 |
| mysql | 100 B | 1 | 1 | 53.0 | 164.7 (3.1) | 323.0 (6.1) | 357.6 (6.7) | 91.6 | 0 |
| mysql | 100,000 B | 10 | 8 | 80.6 | 108.1 (1.3) | 199.7 (2.5) | 192.1 (2.4) | 81.5 | 0 |
| mysql | 100,000 B | 1 | 8 | 106.5 | 135.0 (1.3) | 307.8 (2.9) | 369.8 (3.5) | 149.9 | 0 |
| mysql | 100,000 B | 1 | 1 | 162.9 | 262.2 (1.6) | 533.7 (3.3) | 508.3 (3.1) | 161.0 | 0 |
| redis | 100 B | 10 | 8 | 3.4 | 7.6 (2.3) | 11.0 (3.3) | 17.4 (5.1) | 3.8 | 0 |
| redis | 100 B | 1 | 8 | 22.9 | 48.5 (2.1) | 44.7 (1.9) | 67.9 (3.0) | 22.1 | 0 |
| redis | 100 B | 1 | 1 | 17.7 | 29.5 (1.7) | 69.5 (3.9) | 139.4 (7.9) | 40.9 | 0 |
| redis | 100,000 B | 10 | 8 | 77.3 | 95.2 (1.2) | 134.5 (1.7) | 148.8 (1.9) | 69.7 | 0 |
| redis | 100,000 B | 1 | 8 | 86.7 | 126.7 (1.5) | 184.6 (2.1) | 166.6 (1.9) | 90.8 | 0 |
| redis | 100,000 B | 1 | 1 | 86.6 | 211.9 (2.4) | 207.1 (2.4) | 227.1 (2.6) | 93.9 | 0 |
| redis-cluster | 100 B | 10 | 8 | 25.7 | 33.2 (1.3) | 13.4 (0.5) | 19.5 (0.8) | 3.5 | 0 |
| redis-cluster | 100 B | 1 | 8 | 27.0 | 58.1 (2.2) | 57.1 (2.1) | 78.1 (2.9) | 21.2 | 0 |
| redis-cluster | 100 B | 1 | 1 | 47.0 | 153.9 (3.3) | 194.7 (4.1) | 279.4 (5.9) | 73.4 | 0 |
| redis-cluster | 100,000 B | 10 | 8 | 83.6 | 107.6 (1.3) | 204.8 (2.4) | 183.4 (2.2) | 86.4 | 0 |
| redis-cluster | 100,000 B | 1 | 8 | 90.1 | 126.4 (1.4) | 175.1 (1.9) | 210.6 (2.3) | 94.4 | 0 |
| redis-cluster | 100,000 B | 1 | 1 | 88.0 | 175.0 (2.0) | 180.7 (2.1) | 302.2 (3.4) | 112.7 | 0 |

## Keeping PostgreSQL's plan

The aim for a small miss at a database was three times JDBC's time. **It is missed**, at 4.1 to 8.2 times for PostgreSQL and 3.2 to 6.7 for MariaDB. PostgreSQL's own time for a miss fell to between a third and three fifths.

**Method.** One JVM ran JDBC, JDBC behind a thread pool, and each version of the embedded cache in a class loader of its own. They took turns in laps of 0.4 s, on 400,000 values of 100 B, and every answer's key and length were checked. The database shared the two cores, and the machine's load was 50 to 105. Figures are µs of processor time a key: the median of five laps, with the range. The cache of 16 MB was full, so each miss also evicts. The sidecar was not timed again.

**The bottleneck was in the database.** The earlier ratios leave it out, but it worked 339 µs for a lone miss where JDBC's query took 17. These are the parts of one fetch, sent by a bare JDBC client, in two runs:

| the transaction | client | PostgreSQL |
| --- | --- | --- |
| As it was, with nothing of the user's prepared | 34, 28 | 286, 251 |
| All prepared | 16, 17 | 54, 61 |
| The same, with the limits and the session's check in one statement | 18, 18 | 62, 63 |
| The same, with no check of the session | 14, 14 | 36, 42 |
| A plain prepared query | 14, 12 | 16, 14 |

So planning was the cost, and the proofs were cheap. But a kept plan [had given wrong answers](bugs/fresh-read-misses-write-behind-immutable.md).

| option | result |
| --- | --- |
| Keep a plan only where nothing can be folded into it | Not built. It needs a rule for each way in which a plan goes stale, and would cover only `table:` sources. |
| Keep it for a time, as before | That is the old bug: a fresh read misses a write. |
| **Keep it for 100 ms, and date its values by when it was made** | **Chosen.** A plan is a lagging copy, and the engine already knows those from replicas. A fresh read, a refresh and a retry allow no age, and are planned afresh. A fetch whose catalog sum differs from its plan's is not renewed. |
| Renew it with `DISCARD PLANS` | Not built. That also discards the catalog sum's plan, which is dearer than the query's. |
| `PREPARE` and `EXECUTE` in SQL | Not built. The rows would go through a store that can spill to disk, and after an error the name may or may not exist. |

The session forces custom plans, for the sake of the user's functions. So the kept query has no parameters, and reads its keys from a setting of its transaction. A connection keeps a plan only while batches come under 50 ms apart, and never behind a pooler. An entry that no feed renews ends up to 100 ms sooner.

**This change alone**, against the commit before it:

| PostgreSQL's feed | keys, callers | cache, before | cache, after | database, before | database, after |
| --- | --- | --- | --- | --- | --- |
| None | 10, 8 | 18.9 (17.6-19.7) | 13.4 (11.7-17.4) | 21 | 12 |
| None | 1, 8 | 74 (64-79) | 45 (34-69) | 132 | 47 |
| None | 1, 1 | 124 (118-134) | 84 (58-102) | 351 | 130 |
| Its own change table, three laps | 10, 8 | 17.0 (15.3-17.3) | **20.5** (13.8-21.1) | 32 | 30 |
| The same | 1, 8 | 111 (110-133) | 74 (73-75) | 406 | 201 |
| The same | 1, 1 | 258 (229-266) | 177 (146-198) | 926 | 535 |

With a source's own feed, what is left in the database is probably the catalog sum, which was not timed alone.
A separate change table now has [a check in each fetch](bugs/undone-policy-stays-cached.md) too. There the database's time in the three shapes went from 19, 165 and 592 to 12, 63 and 206 with the kept plan alone. In a later run it went from 26, 184 and 549 to 25, 165 and 384 with both, so that check takes back most of the gain. Behind a pooler the check is planned each time, which was not timed.

**Against 0.8.0**, with no feed. The ratio to JDBC is in the last brackets:

| database | keys, callers | JDBC | on another thread | 0.8.0 | now | database: JDBC, 0.8.0, now |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | 10, 8 | 1.7 | 3.7 (2.1) | 16.9 (15.5-18.8) (9.8) | 14.2 (10.0-16.1) (8.2) | 3.5, 21, 12 |
| PostgreSQL | 1, 8 | 12.5 | 31 (2.5) | 77 (60-89) (6.2) | 52 (43-55) (4.1) | 20, 169, 61 |
| PostgreSQL | 1, 1 | 14.1 | 25 (1.8) | 122 (106-135) (8.7) | 72 (51-95) (5.1) | 17, 339, 115 |
| MariaDB | 10, 8 | 1.9 | 2.8 (1.5) | 13.2 (9.0-14.9) (6.9) | 12.8 (9.5-13.4) (6.7) | 5.1, 12, 11 |
| MariaDB | 1, 8 | 15.2 | 25 (1.6) | 43 (39-51) (2.8) | 49 (37-54) (3.2) | 29, 53, 56 |
| MariaDB | 1, 1 | 13.0 | 24 (1.8) | 53 (45-58) (4.1) | 53 (45-70) (4.1) | 17, 60, 68 |

Nothing was changed for MariaDB, so its rows show the noise.

**What is left**, from async-profiler, as shares of the cache's process:

| % | PostgreSQL, one key | PostgreSQL, ten keys | MariaDB, one key | MariaDB, ten keys |
| --- | --- | --- | --- | --- |
| The driver's call, with its socket | 28 | 14 | 29 | 14 |
| The source's own code around that call | 7 | 10 | 10 | 12 |
| The engine's taking of the answers: storing, evicting, waking the caller | 16 | 39 | 12 | 39 |
| The caller's thread: the page, the lookups, parking | 28 | 29 | 28 | 26 |
| The fetch thread's rest, timers and looks for a failover | 21 | 8 | 21 | 9 |

A source whose own code cost nothing would save a tenth. The hand-off alone is 1.5 to 2.7 times JDBC, and with ten keys two thirds of the time is the engine's. Three times JDBC therefore needs a leaner engine, and for one key no hand-off, which means clients of our own that do not block.
