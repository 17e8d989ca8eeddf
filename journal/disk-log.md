# The second tier's storage

This entry is about how values are kept on an SSD. [Another](disk-tier.md) is about what the engine does with them.

## The problem

The engine needs four things that an ordinary store does not give together:

- A change from a feed must remove a key with no I/O. There can be 50,000 a second, mostly of keys that the disk does not have.
- After a power cut, the feed's recorded position must never be ahead of the removals.
- No caller may wait for a disk that hangs.
- Writes must keep to a budget, and reads must cost little processor time.

## A library, or a log

I ran RocksDB 10.1 beside the log, with direct I/O, Bloom filters, no compression and no write-ahead log. Each store took 512 MB of values and then twice as many rewrites. RocksDB's reads block, so they went through a pool of eight threads.
Only the log encrypts. Times are processor microseconds for the whole process, with the hand-off back to the caller. They are from three cores of a virtual machine whose load average was 40 to 80, in three alternating runs.

| a read | 4 KB, 32 deep | 4 KB, 2,000 a second in fives | 20 KB, 32 deep | 20 KB, 2,000 a second in fives |
| --- | --- | --- | --- | --- |
| fio, libaio | 6.4 to 6.9 | 24 to 34 | 8.6 to 9.5 | 20 to 26 |
| fio, io_uring | 6.1 to 6.8 | | 8.4 to 8.9 | |
| **The log, with the kernel's asynchronous reads** | 15 to 16 | 45 to 53 | 24 to 27 | 62 to 75 |
| The log, with a pool | 27 to 32 | 83 to 105 | 43 to 52 | 105 to 162 |
| RocksDB | 33 | 105 to 128 | 43 to 53 | 115 to 208 |
| RocksDB with blob files | 29 to 35 | 88 to 122 | 56 to 78 | 142 to 180 |
| memcached's extstore, with its network | | 72 to 82 | | 89 to 94 |

Extstore reads through the page cache, so its file was evicted before each run. At 2,000 a second, the log's median read took 0.17 to 0.20 ms for 4 KB and 0.24 to 0.30 ms for 20 KB. fio's took 0.12 to 0.17 ms.

RocksDB wrote 1.9 to 2.2 bytes for each byte, or 1.10 to 1.15 with blob files. The log writes 1.01 for values of 20 KB, 1.06 for 2 KB and 1.38 for 400 B, before it carries any value forward.
RocksDB would also need an index beside it to skip the removals of absent keys. Its Java binding has no encryption, and it cannot run on a seeded drive in virtual time. So I chose the log. The programs for this table were on a side branch, which has been lost.

## Reads

The pool's cost is its wake-ups. With Linux's `io_submit`, the caller starts the read itself and one thread takes all the results. That alone halves the cost, as the table shows.

I had expected to use io_uring. fio found it no cheaper than the older calls, and containers' default seccomp profiles forbid it, so it was not built.
The pool remains for values over about 60 KB, for other systems, and for any read that the kernel could not start without waiting.

One wait is left. The file system may have to read its own map of the file's blocks as a read starts, and `RWF_NOWAIT` does not cover that everywhere. The map is small, since the file is allocated in one call, and every read keeps it in memory.

That wait would have been on a page's thread, so reads now start on a thread of their own. I expected that to cost as much as the pool, since both wake threads twice, and meant to delete the kernel's reads if so. It did not, since reads that come together share their wake-ups.
These are from `micro disk` with 4 KB values, in two alternating runs of two rounds each, on three cores of a busy machine:

| started by | µs of processor, 32 deep | one at a time | 2,000 a second in fives | median µs, in fives |
| --- | --- | --- | --- | --- |
| The caller | 12 to 16 | 65 to 70 | 35 to 48 | 130 to 201 |
| **A thread that only starts reads** | 16 to 17 | 84 to 101 | 50 to 68 | 269 to 353 |
| The pool | 25 to 28 | 88 to 105 | 88 to 105 | 261 to 317 |

The next section's figures are from before that change. The two threads have since become [one, which works in rounds](chores.md#disk-reads-in-rounds).

### In a whole server

The aim was 1.25 times the processor time, with 5% of lookups read from disk. **It is missed.** One server took 300 pages a second, each of 50 values of 20 KB:

| | µs a lookup, in the order run |
| --- | --- |
| 512 MB, so that all is in memory | 14.2, 12.7, 13.8, 14.0 |
| 258 MB and a disk, which answers 5.0% | 21.5, 23.6, 27.5, 23.5 |
| 258 MB and no disk, fetching 3.7% from a backend of 2 ms | 19.4 |

That is 1.5 to 2.0 times a server with enough memory, and 1.2 times a server that fetches instead. My estimate from the first table had been 1.25, and it left out what any miss costs.
Nine pages in ten now have a miss, so they cannot be answered in one pass, and each value that is read must displace another in memory.

A profile put the disk's own part at about 80 µs a read, or 4 µs a lookup. Of the 80, about 20 start the read, 20 wake the thread, 15 copy and decrypt, and 12 store the value.
Two things were not tried. A page's reads could start in one call, and the event loop could take the results itself through an eventfd. They might save 30 of the 80, which would still miss the aim.

## The format

| choice | why |
| --- | --- |
| Summaries grow from a region's start, and values from its end | Recovery reads one run of bytes for each region. With a summary before each batch, a thousand syncs a second would leave millions of summaries to chase. |
| A summary's last block is written again with each frame | A sync then uses about 50 B of the log, and not 4 KB. |
| A sync also writes an anchor, at the cost of a second flush | Otherwise damage to the last frames looks like a torn write, and a confirmed drop comes undone. A sync takes 0.7 to 1.0 ms, and 2 to 4.5 ms at p99. |
| Any damage to a summary or the anchor empties the disk | I first meant to keep what was newer than the damage. But a value that was carried forward can be newer than a lost note that ends it. Summaries are 0.2% of a disk of 20 KB values. |
| Each frame is sealed in the context of the tag before it | No frame of an earlier lap, or of the history that a rollback left, can join the log. Sequence numbers would repeat after a rollback. |
| Random nonces, and a new key for each use of a region | A counter repeats after a crash or a copy. A record that an earlier process left in the same place also fails to open. |
| The log keeps notes alive itself | The caller need not know when the log wraps, or when a failure has discarded it. |

A removal is logged only if the index has the key. My first plan for freeing a region cleared its slots and then moved the tail. A change between those steps would have logged nothing, and a power cut would have brought the value back.
So the slots stay until the anchor with the new tail is durable. For the same reason, a full index logs each value that it displaces.

I wrongly feared that recovery could split other pages of a full index than the running process had, and so displace values. I added a rule against that, and then could not make its test fail. Each displacement is in the log before its put, so recovery never needs a split that was not made. The rule is gone.

## Recovery

`./tailblame micro disk DIRECTORY --size SIZE --value SIZE` gave these, on the same machine:

| disk | values | three recoveries | index |
| --- | --- | --- | --- |
| 32 GB of 20 KB | 1.5 million | 1.46, 1.20 and 1.18 s | 32 MB |
| 16 GB of 2 KB | 7.0 million | 6.1, 6.2 and 6.5 s | 157 MB |

That is about 0.85 µs a value, on one thread, mostly in building the index. It runs while the server warms up, which takes longer, so I left it there. The 32 GB were written at 431 MB a second.

## Clearing a shelf

A clearing walked the whole index, which took 0.2 s with 25 million values. The times here are for replaying that many into the index alone.

| option | why not, or why |
| --- | --- |
| A new number for the shelf at each clearing, with old slots swept later | A slot has ten bits for it. A thousand clearings within one sweep would use them up, and dead slots would make pages split where the last process's had not. Not built. |
| Each page catches up with the clearings whenever it is used | Built first. With a small shelf cleared after every thousandth value, nearly every put scanned its page, and the replay took 70 s against 20 s, though on shared cores. |
| **A page catches up only when it seems full, or a cleared shelf's slot is used** | The same replay took 25 s, against 22 to 25 s with no clearing. No caller can tell it from the walk, so the log is the same. |

## A smaller index

A value that recovery displaces is still in the log. If its key is then dropped, there is no slot, so no removal is logged, and a later and larger index would bring the value back. So each displacement must reach the log before the disk is used.

| option | why not, or why |
| --- | --- |
| Move the tail past the displaced values | It needs no memory. But the fullest page decides how far, so by my estimate up to half of what fits would go too. Not built. |
| Recover into an index of the old size, and then shrink it | That memory may be just what the operator took away. Not built. |
| A second table for the displaced, off the heap | Built first. Nothing has set that memory aside, and only a collection gives it back. |
| **The same table on the heap** | A server has taken its whole heap by then. |

Halving the index under 28 million values first took 89 s on shared cores, which is past the limit for a 128GB disk. Each displacement ranked its whole page. Recovery now ranks 40 places of the 256, and took 51 s.

## On real processes

`bench` ran `large-catalogue` once each way, with seed 1 and all eight servers on three cores. Neither run broke a promise, in 10.5 million checked reads.

| | windows over | slow pages | misses | p99 | µs a lookup |
| --- | --- | --- | --- | --- | --- |
| No disk | 14.6% | 1.07% | 23.8% | 157 ms | 73 |
| `disk: 128MB`, `disk_writes: 1MB` | 0 | 0.0106% | 6.9% | 24 ms | 85 |
| The target | 0 | 0.01% | 7.5% | | |

`power-cuts` could not be judged on three cores, where its 12 servers took 70 s to start again. I ran it only without a disk, by mistake, since its file sets none.
In a smaller run, three servers with no warm-up all lost power at once. They were away for 12 s. Misses were 1.5% before and 2.3% just after, where the empty fleet had begun at 32%. No promise was broken.

## How it was tested

`DiskSimulationTest` makes random calls through kills, power cuts, damage and failing drives, and checks that each new process finds one point in the order of calls. It passed 400 seeds of 25 restarts each.
It did not notice when I cleared slots before the tail had moved, so that case has a test of its own.
`FormatTest` recovers a recorded image, and fuzzes the anchor, the summaries and the records.
