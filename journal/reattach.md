# A cache that outlives its process

This is the first design, which kept a cache only through a clean stop. [Crash recovery](crash-recovery.md) has since replaced its trailer, its checksum and its rule on releases.

## The problem

A deploy emptied each server. When the twenty servers of `deploys.yaml` were deployed in place, four at a time, over 90% of pages were slow for
most of a minute, and the breach lasted 115 s. Keeping the memory, before the pool had any handover, brought that to 8 to 14% of pages for 25 s, and the breach to 30 s. What
was left was the absent servers' keys, which is [the pool's](pool.md) problem.

## Where the memory lives

The arena had huge pages, and a tmpfs has small ones unless root says otherwise. A C program over 4 GB gave these costs, on one
core of a Xeon virtual machine with Linux 7.3:

| | a random load | to stop | to start again |
| --- | --- | --- | --- |
| Private huge pages, copied to a tmpfs and back | 155 ns | 0.59 s a GB | 0.51 s a GB |
| A mapped file, small pages | 304 ns | 0.09 s a GB | 0.06 s a GB |
| **A mapped file, with `MADV_COLLAPSE`** | 156 ns | nothing | 0.004 s a GB |

Copying has real merits: a crash leaves nothing behind, and there is no mapping to fault. But 32 GB would take 9 s each way on two cores, within a
grace period that handing over needs too. It was not built beyond that program.

`MADV_COLLAPSE` works though `shmem_enabled` is `never`, which I had not expected. The order matters: reserving one small page in each 2 MB and
collapsing took 0.24 s a GB, and reserving everything first 1.15 s. The mapping must also be aligned, which Java's is not. That, `fallocate` and
`flock` are why the cluster module has JNA. Java's own file lock would be lost whenever the process closed any other descriptor of the file.

In the real store (`micro cold`, three processes side by side) a read took 804 ns in private huge pages, 816 ns in the file, and 958 ns in small pages.

## What is trusted

- **A crash** shows as a missing trailer, which is cut off before the first write.
- **Damage.** A clean stop checksums every segment that was ever used, and the next start checks it. That is most of the time below, and the only defence against a changed byte in a value.
- **No clock crosses over.** I first planned to shift stamps by the downtime. It is simpler to restamp at the stop: an entry that was good at the feed's position becomes
  "renewable, but too old to serve". The ordinary rule for feeds then does the rest. The price is that entries with a time to live are lost.
- **Another release** starts empty even if the layout is the same, or a fix for a wrong answer would leave the wrong answers in place.
- **A loader with no version** is not kept. The first version kept it, until I saw that the commonest restart is a deploy of the app, which may change the loader.
- **A late reader.** Closing maps zero pages over the arena, since unmapping could crash a thread that was descheduled in a read.

A file that outlives its process can starve the next one: stop `a`, start `b`, and a machine that was big enough no longer is. So a starting server deletes idle files when
it needs their memory. Under systemd, `DynamicUser` deletes the user's files in `/dev/shm` at each stop, so the unit has a tmpfs of its own.

## 32 GB

One sidecar with 1.55 million values of 20 KB, on 32 cores at a load average of 70. Times run from launching the process to its `ready` line. All of a sample of
3,900 old keys were then read within 0.1 s, and the backend that was checked had no fetch.

| | start | stop |
| --- | --- | --- |
| empty, private memory | 3.9 s | 0.3 s |
| empty, shared memory | 4.8 s | 0.8 s, once full |
| reattached | 3.2 s | 0.9 s |
| reattached, held to two cores, twice | 5.2 s, 4.9 s | 2.3 s, 2.7 s |

## With handover

These are single simulated runs with seed 1, on the first version of the pool that hands over.

| `deploys.yaml` | windows over the goal | slow pages |
| --- | --- | --- |
| neither | 59.5% | 39% |
| memory kept | 39.3% | 22% |
| and the new pool | 10.7% | 0.29% |

In the last run the deploy in place had no window over the goal. Seven of the nine were in the move to new machines, and two in the split.

`larkspur.yaml` ran at true size twice, once with all forty servers deployed in place from 6 minutes on, one at a time and 5 s down each. The machine was too busy for the hour's
warm-up, and the run was stopped at 11 minutes, probably before the deploy had ended.

| minute of the deploy | all fetches | backends over +10% |
| --- | --- | --- |
| 1 | +0.0% | none |
| 2 | +0.1% | none |
| 3 | +2.7% | `reviews` +23% and `recommendations` +21%, of 3 fetches a second each |
| 4 | +5.9% | those two, +32% and +31%; `ads` +13%, of 7,100 |
| 5 | +9.3% | four, of which `reviews` +51%, `recommendations` +40% and `ads` +17% |

So the aim of under 10% was missed. The rise began when memory filled, at 8 minutes, and was still growing. At 10 minutes copies held 66% of memory, against 57% with no deploy, and
the home entries of `ads` 0.7% against 5.6%. Why the deployed fleet keeps more copies was not found.
