# What does a miss cost, beside the backend's usual client?

The aim is under twice that client's processor time. It is met for pages of ten keys at an HTTP or gRPC service with no batches, and missed for most else. SQL is furthest from it.

The earlier timing called bare sources. `scripts/time-sources` times whole misses as users make them, storing included, so its ratios are higher: a small MySQL miss is up to 7 times JDBC in the sidecar, not 4.5.

## Method

The usual clients are Apache HttpClient with Jackson, a generated gRPC stub, prepared JDBC statements and Jedis. `mysql` is MariaDB. Each client ends with the same strings, whose length and start are checked.
For `http`, `grpc` and `redis-cluster` the usual client makes a call for each key. No backend has a feed, so a feed's checks are left out.

Times are summed over a process's threads, with the kernel and the collector, and without the compiler or the backend. The sidecar's ratio leaves out its client, which has its own column.

The first version warmed up by time. On loaded cores that left the code cold, and gave ratios of up to 25. It now warms up with whole laps of the keys.

## Figures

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

## What is left

Redis's source does little, and its miss of one key still takes 30 µs more than Jedis. That is more than two whole JDBC queries, so no change to a SQL source alone can meet the aim.
The likely cause is the two hand-offs between threads, with the storing of the value; that is not proved. Next to try is to speak Redis and SQL on the page's own loop, as HTTP does.
