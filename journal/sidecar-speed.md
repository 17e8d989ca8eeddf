# Making the sidecar fast, and measuring it

The aim: on 50-key pages of hits and 4 cores, twice Redis or Valkey, ahead of memcached, and a p99 no worse.
The figures are [at the end](#the-figures-at-040).

## The design from the start

Arguments are ranges of one append-only array, so a key is never copied or made a string. The store copies a value
once, straight into the direct buffer that the socket sends, past the write position until the lookup is known to
be a hit. Netty's Redis codec was not tried: it makes an object and a buffer of each argument.

## What mattered: overlapping cache misses

The first version touched each key's index slot, then each key's entry, and I assumed that those loads overlapped.
A profile put 30% of the server in the second loop, 300 ns a key. On this hardware a dependent load from memory
takes 258 ns and an independent one 9 ns, so they did not: each touch was too many instructions for more than
about two to be in the processor's window. Working out all the addresses first, then loading them in a loop that
does nothing else, took a page of 200 B values from 57 to 41 µs of processor time (busy machine). That became
`Store.warm`. Touching 40 lines of a 2 KB value rather than 8 gained nothing.

What is left at 200 B: a quarter is waiting on memory, a quarter is the kernel, a tenth is the copy, and the rest is flat.

## What did not: sending a page in pieces

At 20 KB a reply is 1 MB and leaves the L2 cache before the kernel copies it. So I sent runs of hits as they were
made, reusing one warm buffer (e07a5c2, last in e12fe84).

| pages a second at 20 KB | whole | in pieces |
| --- | --- | --- |
| runs one after another; pieces of 60, 120, 230, 480 KB | 8,054 | 7,799, 8,259, 8,532, 8,060 |
| taking turns, with a core lost to the second fault below; 192 KB | 6,345 | 5,256 |
| taking turns; 192 KB | 8,784 (6,686-9,121) | 7,187 (6,974-8,574) |

It lost both times that the two took turns, though the last ranges overlap. It also needed a rule for a reply whose
lease ends when half of it has gone. Dropped.

I built it a second time (367fb83, last in 120bf02), believing that pacing had spoiled the first, and that a client which reads while we copy must
have a better p99. Taking turns on a quiet machine, it served 9,251 pages a second against 11,153 whole, with a p99 of 3.4 ms against 2.4. Dropped again.

Netty's pooled allocator looked a fifth better than its default in runs one after another, and I switched to it.
Taking turns, it was 77,447 against 77,619 at 200 B and 46,735 against 48,156 at 2 KB, so I switched back.
`-XX:UseAVX=2` was within the range too. Only figures from the same rounds can be compared, which is what `--also` is for.

## Two small gains

- **One warm buffer.** Each page took fresh chunks of 16, 64 and 256 KB from the allocator. Writing every reply into the same buffer gave 4% at
  20 KB and 7% at 2 KB. A reply that must wait is copied out at its exact size, which also ended stalls of 20 to 50 ms while
  the allocator zeroed memory for pages parked behind a hung backend.
- **No pacing on loopback.** With BBR as the host's default, Reno served 20% and 7% more at 20 KB in two sittings, and 8% and 0% at 2 KB. With
  pieces, on the quiet machine, it gained nothing.

These are medians of 11 to 15 turns of 0.3 s on one core of a busy machine.

## The collector

ZGC served 11% fewer pages than G1 at 200 B and 14% fewer at 2 KB, and an idle server cost 12% more. G1's p99.9 at 32 GB turned out to
come from copying the same survivors fifteen times and waking a thread for each core, and flags cured that. So G1 stays.

I then touched the heap in advance but started it at half its limit. Under overload G1 grew it, touching the new part inside a pause: 300 to 460 ms,
and about 700 late pages in 5 s. With the whole heap taken at the start there were none in three runs. Not touching it at all also gave none, but
leaves pauses of 11 to 14 ms while the cache fills.

## Why memcached stays ahead on large values

At 20 KB about 60% of our time is the kernel's, and 23% is our own copy. I took that copy for the gap, but it is mostly the wait for memory, which
memcached pays too: its copy in the kernel is 34% of its time, and our two together are 30% of ours. So sending straight from the arena would gain
under a tenth, and would need entries pinned against eviction while the kernel reads them. Not built. `sendfile` from a mapped buffer would skip the
kernel's copy too, but nothing says when the client has read those pages, so they could never safely be reused.

## Two faults of the benchmark

1. The first client had a sleeping thread for each connection (1a56b57). On loopback the server pays to wake it: a
   fifth of our time, in a virtual machine. The client now polls.
2. Idle contenders were left running on the same four cores. With a multi-threaded Redis or Valkey beside them, the
   sidecar and memcached each got 3.0 cores, not 3.9. The `cores` column gave it away. Those are now paused.

| tailblame / best of Redis and Valkey / memcached, thousands of pages a second | 200 B | 2 KB | 20 KB |
| --- | --- | --- | --- |
| both faults, before `Store.warm` | 47 / 37 / 39 | 33 / 21 / 33 | 7.8 / 3.8 / 10.3 |
| the second only | 77 / 46 / 52 | 37 / 25 / 36 | 6.3 / 2.5 / 7.2 |

Redis reached 46,000 at 200 B in that second sitting, and Valkey 30,000 at 2 KB in one trial of the last. Against
those, the ratios of that time would be 2.1 and 1.6.

## Another sitting

The manual's command at 85e3e3f, on another machine of the same kind, with BBR as its default. The protocol code barely changed between this and
[the run at c699a20](real-processes.md#the-sidecar), yet Redis and Valkey were up to twice as fast here. So the larger ratios there come from the machine, and are no gain of ours.

| values | tailblame | Redis 8.8 | Valkey 9.1 | memcached 1.6.18 | twice Redis and Valkey | ahead of memcached |
| --- | --- | --- | --- | --- | --- | --- |
| 200B | 98,600 (94,400-102,100) | 38,700 (37,000-42,800) | 36,000 (28,200-38,600) | 71,900 (66,800-72,300) | met: 2.5x | met: 1.4x |
| 2KB | 46,600 (43,100-51,700) | 22,700 (20,600-24,200) | 22,900 (19,000-25,800) | 44,800 (43,500-44,900) | **borderline**: 2.0x, and 1.7x in the sitting before | level: 1.04x |
| 20KB | 10,650 (10,560-11,090) | 3,730 (3,610-4,560) | 3,230 (3,030-4,470) | 11,600 (10,980-12,510) | met: 2.9x | **missed**: 0.92x |

p99 in ms at equal load, which is half of what the slowest can carry:

| values | pages a second | tailblame | Redis | Valkey | memcached | no worse |
| --- | --- | --- | --- | --- | --- | --- |
| 200B | 18,000 | 0.42 | 1.17 | 0.44 | 0.40 | met against Redis and Valkey; 5% over memcached |
| 2KB | 11,300 | 0.71 | 1.35 | 0.90 | 0.62 | met against Redis and Valkey; **missed** against memcached |
| 20KB | 1,620 | 1.96 | 5.5 | 11.5 | 1.90 | met against Redis and Valkey; 3% over memcached |

## The figures at 0.4.0

Pages of 50 hits over loopback, with each server held to 4 cores. Keys are Zipf 0.9 over 1GB of values, against 32MB
of processor cache. Thirty-two connections each have one page in flight, and every byte is checked. Redis and Valkey
run at the best of 1 to 4 I/O threads, and all are offered huge pages.

```sh
./tailblame versus --data 1GB --duration 2s --redis redis-server --redis valkey-server --memcached memcached
```

Pages a second, as the median and range of three runs taken in turn, at `e1e7acc`, on a 32-core AMD EPYC virtual machine that ran
nothing else, with JDK 17. Its host had other tenants, and another sitting can differ by half.

| values | tailblame | Redis 8.8 | Valkey 9.1 | memcached 1.6.18 | twice Redis and Valkey | ahead of memcached |
| --- | --- | --- | --- | --- | --- | --- |
| 200B | 80,400 (77,500-81,600) | 34,400 (29,700-35,800) | 31,100 (29,000-34,400) | 59,300 (58,500-61,200) | met: 2.3x | met: 1.4x |
| 2KB | 48,700 (46,800-52,800) | 25,200 (22,700-27,900) | 21,800 (20,200-24,100) | 45,900 (45,100-50,600) | **missed**: 1.9x | level: 1.06x, with ranges that overlap |
| 20KB | 10,400 (10,100-11,400) | 4,540 (4,210-4,720) | 3,850 (3,610-4,090) | 12,000 (11,300-12,600) | met: 2.3x | **missed**: 0.87x |

Do not count on those ratios. In other sittings the lead over Redis and Valkey was anywhere from [1.7x](#another-sitting)
to [4.1x](real-processes.md#the-sidecar).

p99 in ms at equal load, which is half of what the slowest can carry:

| values | pages a second | tailblame | Redis | Valkey | memcached | no worse |
| --- | --- | --- | --- | --- | --- | --- |
| 200B | 15,500 | 0.50 | 1.12 | 0.43 | 0.46 | **missed** against Valkey and memcached |
| 2KB | 10,900 | 0.56 | 0.97 | 0.68 | 0.54 | **missed** against memcached |
| 20KB | 1,920 | 2.18 | 6.2 | 5.0 | 1.94 | **missed** against memcached |

Each of those misses is by 4 to 17%, with ranges that overlap.

With large values the time is the kernel's and the memory's. memcached hands the kernel its own memory, while the sidecar first
copies each value out of the cache, so that it can check that the value did not change.

The other servers keep the machine's TCP default. On loopback the sidecar chooses Reno, which does not pace.
Against BBR, that was worth 0 to 8% at 2KB, and 0 to 20% at 20KB.

When every lookup misses and the backend answers at once, the same server takes in 529,000 values a second at 200B,
210,000 at 2KB and 91,000 at 20KB, starting cold.
