# Making the sidecar fast, and measuring it

The aim: on 50-key pages of hits and 4 cores, twice Redis or Valkey, ahead of memcached, and a p99 no worse.
The current figures are in [the sidecar's page](../docs/sidecar.md#speed). They come from one run of e12fe84: its
200 B row was on the pooled allocator, and its other rows are the `--also` variants that became the defaults.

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

Netty's pooled allocator looked a fifth better than its default in runs one after another, and I switched to it.
Taking turns, it was 77,447 against 77,619 at 200 B and 46,735 against 48,156 at 2 KB, so I switched back.
`-XX:UseAVX=2` was within the range too. Only figures from the same rounds can be compared, which is what `--also` is for.

ZGC served no fewer pages than G1 (61,400 against 60,700 at 200 B), but on a machine too busy to show a small
difference. G1 stays the default because the fault runs were made on it, and ZGC on Java 17 triples the heap in RSS.

## Why memcached stays ahead on large values

At 20 KB about 63% of our time is in `send`, and 22% is our own copy. memcached has no such copy. Sending straight from
the arena would need entries pinned until the kernel has taken them, so a slow client could hold up eviction and
reallocation. Not built.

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
those, the current ratios would be 2.2 and 1.6.
