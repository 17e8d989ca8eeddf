# What reporting costs

All figures are from a 32-core Xeon virtual machine that other work kept at a load average of 70 to 130. So they are processor times, with both sides
run at once or alternately.

## Formats

Control format 1 went, with saved policy 1. New counters then showed that 0.4.0's controllers refuse a report with more than 20. Requiring controllers
to be upgraded first would have needed no code, but upgrading in any order is worth a few branches. Format 3 skips counters and conditions that it does not know,
so this does not recur, and a link in format 2 gets the first 20. An old and a new controller, with an old and a new server, each heard both and agreed on one leader.

## A controller

One process held 1,000 links, and sent each second a 38 KB report of 100 busy backends on each. The controller had a 1 GB heap and saw four cores.
A profile put 40% of its Java time in reading numbers only to find where a row ends, and it allocated two objects for each of a report's 800 rows. Rows are now passed
eight bytes at a time, and stay in the report's array.

| 30 s, after 75 s of warm-up | cores | event loops | collector | rounds | policy on 99%, 14 readings |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1.11 | 0.29 | 0.39 | 0.32 | 0.55 to 1.01 s |
| now | 0.91 | 0.21 | 0.28 | 0.32 | 0.47 to 0.95 s |

That is one run, with the two changes together. An earlier run at a load average of 240 starved the sender, and is of no use. What is left is
subtracting up to 38 million numbers a second, and keeping two reports of each server.

## Attribution with cold caches

A page of 50 lookups on 20 backends, a quarter of them misses, with 4 MB swept between pages. Microseconds a page, four runs each:

| | lookups | misses and the end of the page |
| --- | --- | --- |
| before | 4.2 to 4.7 | 3.8 to 4.3 |
| A backend's counts in one row of plain arrays, not four rows of atomic ones; kept | 4.4 to 4.9 | 3.1 to 3.5 |
| That, and the sample's filter copied into the backend's recorder | 4.2 to 4.5 | 3.3 to 3.4 |

I expected most from the filter, which spares a cache line for each backend and tier. It was within the noise, so it was dropped ("Keep a backend's counts
in one row, and its sample's filter beside it", `1db9c70`, has it). Attribution is about 0.16 µs a lookup even when cold, so little more is to be had here.

## An idle server

Twenty simulated backends with feeds, one peer, two controllers, four event loops. Percent of a core, by thread:

| | lookups' loops | upkeep loop | reports | timer and file | compilers |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, after 40 s | 0.53 | 0.44 | 0.16 | 0.19 | 2.9 |
| now, after 3 minutes | 0.51 | 0.28 | 0.14 | 0.15 | 0.86 |
| now, with two relays, after 5 minutes | 0.45 | 0.14 | 0.10 | 0.13 | 0.1 to 0.2 |

The rows are from different times and loads, so they show where the time goes and not a gain. The last comes to 0.95 and 1.06% on two servers.
An idle server could report once a second and save perhaps 0.1. That was not built: a leader drops its claim after 1.5 s of hearing nobody, and
a small idle fleet would be within half a second of that.
