# An honest bench, and a load that scales out

## The compiler

`bench` ran every process with only the quick compiler once processes outnumbered cores, and gave servers the serial collector. So it measured
a server that nobody runs. The launcher and `bench` now read one file of options, `jvm/server.options`. A second copy in Java, with a test to keep the two
alike, was the other choice; it would have let the bench drift until that test next ran.

The price is a long warm-up. A server spends about 30 s of processor time compiling, and at 300 pages a second that is spread over its first minutes.
Sending made-up pages before the clock starts was not tried: misses for keys that do not exist would teach the compiler the wrong paths. Instead
`bench` reads the compiler threads' time, reports it beside the total, and warns above a tenth.

## Comparing with another release

`--jars` first ran another release's servers against today's backends. That worked for twenty minutes, until the feed format changed. The old servers then
had no feeds, kept nothing for more than 2 s, and **still broke no promise**, so nothing failed: their miss ratio was 51% where it should have been 7%. One run on forty machines
was briefly read as a collapse of 0.4.0. Now the backends come from the same jars as the servers. Only the driver is shared.

That leaves one difference. Today's backends answer on a grid of 0.5 ms and 0.4.0's at the exact time, so a few of today's answers share a waking of their server.

## Judging 15 million reads a second

Each sender used to ship about 7 bytes for every read to one checker: 100 MB/s and over 7 cores at that rate, into a machine whose link carries 60 to 300 MB/s.

| design | why not |
| --- | --- |
| Send only the last read of each key and version in a batch | With Zipf keys and one machine's traffic, most keys come once in a batch. |
| Let each sender work out the writes from the seed | Writes to a backend that is down are dropped, and chaos adds its own. |
| Let each sender judge against the writes that it has heard of | One that hears late passes a stale read. |

Only the chosen one was built. It mends the third. A read of a key's newest acknowledged version cannot be stale, so a sender only counts it, and ships the rest
to the same checker as before. To be sure of "newest", it holds each read for one exchange: the driver asks again only after the answer that closed a batch, so
that ask brings every write acknowledged before those reads. The argument needs no clock. At 600,000 lookups a second the driver now takes 0.12 cores; it took 0.3.

Every sender also used to make every page, and drop those of other machines. Now all draw the cheap part of the stream (time, product, server and a seed), and
only the owner draws a page's lookups, from that seed. Pages still do not depend on the layout.

## What one driver costs

6,000 pages a second of `peak.yaml`'s shape to four servers, on a machine that other work had overloaded twice over:

| change | driver's cores |
| --- | --- |
| Before | 0.72 |
| Each loop makes and paces its own pages; replies are parsed from one array; no strings for keys | 0.69 |
| And the array below | 0.59 |

The guess that handing pages between threads was the cost was wrong. A profile put a third of the time in the kernel, and a quarter of the rest in one place: looking up a key's
writes, four cache misses deep. The highest versions of each backend's first 65,536 keys now lie in one array. Each row is one run, on a later server than the last.

That is still 2 µs a lookup, so 1.8 million lookups a second would take about 3.5 cores. That is arithmetic; no single driver has been run at that rate. On the growth runs a sender of 1,500 pages a second, which wakes for each, took 3.3 µs a lookup.

## Where a deployed server's pages are made

At first its own machine sent them to the others. At true value sizes that is 300 MB/s, more than the machine's link carries, and no real load balancer does it:
the page is rendered elsewhere. Now every sender knows which servers are out of rotation, and makes the pages that fall to its own. Machines agree on that to within a
health check, so a few pages at each edge are made twice or not at all.

A machine that will lose power cannot send, since its unreported outcomes would be lost. With small values another sends for it. With large ones `--no-pages-on` keeps it in the pool with no pages.

## Splits on one machine

All of a server's peers dial one address, so a proxy there cannot tell the sides apart by port. It reads the dialler's name from the hello. Firewall rules would need root.
