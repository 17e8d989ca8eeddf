# A cache that outlives its process

## The problem

A deploy emptied each server. When the twenty servers of `deploys.yaml` were deployed in place, four at a time, over 90% of pages were slow for
most of a minute, and the breach lasted 115 s. Keeping the memory, with nothing else changed, brought that to 8 to 14% of pages for the 30 s that the deploy took. What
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
