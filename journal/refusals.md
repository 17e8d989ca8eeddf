# What does a fleet serve at five times its capacity, and why not more?

## The problem

Offered five times the highest rate that meets the goal, a fleet should serve 90% of its best. [In one run each](speed-of-0.9.0.md#the-highest-rate), 0.9.0 served 7,800 good pages a second there, and 0.8.0 served 11,300.
**That aim is still missed.** The fleet now serves 73 to 88%.

## Where the time went

Four servers on two cores of a busy machine were offered 28,000 pages a second, which was more than the load could send. This is one server, before the change.

| | % of its time |
| --- | --- |
| Writing refusals | 19 |
| Parsing and encoding them | 8 |
| Reading sockets | 8 |
| Accepting and closing clients' connections | 5 |
| Asking the kernel how long a request had lain unread | 2 |
| Starting, filling and writing whole pages | 18 |
| Peers and backends | 18 |

Every refused page first queued for 20 ms. So thousands of connections were open, and each was cold when its turn came. Compiling took 1.4%, and no time went to refused pages' hits.

## The change

While the gate is strict and the excess gets no hits, the queue keeps only as many pages as it has been able to start in time. The rest are refused as they are read.
That number is what was left when a page last grew too old, and it doubles whenever a turn empties the queue. A measured rate would also do, but needs a rule for long turns.
Such a refusal does not ask the kernel for its age, and errors in place are copied from one prepared array.

One fleet of four was switched between settings every 4 s, eight times each, while offered 24,000. Its host was busy.

| good pages a second | median | range |
| --- | --- | --- |
| Every page queues | 5,950 | 2,579 to 6,952 |
| **Refused as it is read** | 6,236 | 4,782 to 7,501 |
| That, but written after the turn's reads | 5,442 | 4,539 to 7,331 |
| That, with a gate that aims at 10 ms, and a wait of 40 ms | 5,105 | 3,534 to 8,128 |
| That, with 48 pages always let through | 5,786 | 3,838 to 7,365 |
| That, with slices of 4 ms | 5,666 | 4,617 to 7,958 |

The second row beat the first in seven pairs of eight, by about 5%. An earlier trial of two turns each gave 4,400 against 3,400. The other rows show no gain, so those constants stay.

**A wrong guess:** that building the errors with `String.repeat` would be cheaper than writing 50 lines. It took 3.5% of the time against 2.5%, since it allocated 6 KB of cold memory for each refusal.

## Three builds side by side

Each fleet had eight servers of 128 MB on four cores of a 32-core EPYC virtual machine, with `highest-rate.yaml`'s backends and JSON values. The load rose to 15,000 pages a second in 55 s, and then stepped to 48,000.
Each run had two fleets of one build, and one of 0.8.0. These are the three runs in which the host took no time. `e75bf053` has many other changes too, so the table does not show what this one gains by itself.

| | its best window before the step | the next 20 s | of its best | refusing; reading, % of the time | packing and unpacking, % | served pages over the goal | late pages |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.8.0 | 8,400, 7,200, 8,200 | 4,100, 3,500, 5,000 | 48 to 61% | 24; 6 | 16 to 18 | 13 to 15% | 14, 2,162, 6 |
| 0.9.0 | 9,700, 10,300 | 6,300, 5,700 | 55 to 64% | 25; 6 | 2 to 3 | 11% | 1,461, 136 |
| `e75bf053` | 9,100, 9,600, 9,400, 9,200 | 7,000, 7,100, 8,300, 6,800 | 73 to 88% | 21; 5 | 2 | 9 to 10% | 2,572, 0, 4, 0 |

The caches were still filling. Ten seconds later, in one window, the three served 4,300 to 4,600, 7,600 to 7,800 and 9,400 to 10,400.

In the other three runs the host withheld about three cores, and every build collapsed. In those 20 s, 0.8.0 served 800 to 3,100, 0.9.0 served 1,300 to 3,600, and `e75bf053` served 1,500 and 1,700.
**The new build then had the most late pages:** 23,600 in each fleet, beside 12,200 for 0.8.0. In the other two runs 0.9.0 had 0 to 6,800, beside 5,000 and 7,500. To see whether refusing at the read was to blame, eight servers on two starved cores ran once with it and once without. They had 60,000 and 77,000 late pages. So it probably is not, and the cause is unknown.

## The regression did not repeat

0.9.0 was ahead of 0.8.0 here, and level with it in a fleet of four with random values. A refusal costs the same in both.
What differed was packing: 0.8.0's caches had filled, and it spent a sixth of its time on that. So the likely cause of the first result is that one fleet was packing in that window and the other was not. Those runs kept no profile, so that is not proved.

## What stands in the way

1. **The kernel.** A refusal is one read and one write. Those take about 16 µs of its 24, and at 41,000 refusals a second that is a sixth of the four cores. So no more than 84% is left for whole pages, unless larger batches make them cheaper.
   On loopback, three fifths of the write is the client's side of the connection, which a real network would charge to the client's machine. Only a client that backs off can avoid the rest.
2. **A tenth of the served pages miss the goal.** With half a core for each server, their median is 93 ms.

## Black Friday

`black-friday.yaml`'s sale was scaled down to six servers in three zones at 500 pages a second each, with JSON values. They shared four cores with the load, which is a sixth less for each than the whole scenario has on 32.
In one run the cores were 95% busy, and 12 to 36% of each window's pages were slow or refused. Refusing took 2% of the server that was profiled, packing 0.9%, and **unpacking 14.5%**. No setting of the gate can meet that target, since a refused page is a slow page too. Only cheaper lookups can.
