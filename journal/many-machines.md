# Forty servers on several machines

The first runs on forty machines missed the goal, with a p50 of 30 to 50 ms in calm traffic. The virtual machines'
network is a tunnel, one thread on each machine, and it got the blame without being measured. One machine also sent every
page, so its tunnel carried every byte that any server returned.

## What the network costs

An open-loop echo between two idle machines, with 100-byte replies over 400 connections, 3 s a row:

| requests a second | 2 cores: p50, p99 | tunnel, cores | 8 cores: p50, p99 | tunnel, cores |
| --- | --- | --- | --- | --- |
| 200 | 2.7, 6.6 ms | 0.07 | 2.9, 3.8 ms | 0.06 |
| 5,000 | 1.7, 4.3 ms | 0.40 | 1.6, 3.4 ms | 0.36 |
| 10,000 | 1.8, 8.5 ms | 0.47 | 1.6, 3.3 ms | 0.49 |
| 20,000 | 1.9, 17 ms | 0.53 | 1.7, 5.7 ms | 0.51 |
| 80,000 | 3.9, 18 ms; 58,000 done | 0.71 | 2.6, 4.6 ms | 0.79 |
| 10,000 with 4 KB replies | 1.7, 49 ms | 0.45 | 1.6, 54 ms | 0.45 |

So a round trip is never under 1.6 ms, and a pooled miss makes two. The tunnel takes half a core long before it is full,
which is a quarter of a 2-core machine. And bytes hurt the tail sooner than packets do.

## Sending the load from several machines

Staleness is the hard part: it compares a read with a write's acknowledgement, now on different clocks.

| design | why not |
| --- | --- |
| Each machine runs its own `bench` and its own writes | A read must be judged against every machine's writes. |
| Send every acknowledgement to every machine, and merge the verdicts | Scores, fault logs and verdicts all need a merge. A machine that hears of a write late also passes a stale read. |
| Trust wall clocks | They agree to tens of milliseconds here, and to nothing known elsewhere. |

Only the chosen one was built. A machine verifies bytes, which is the costly part, and sends about 7 bytes for each read to
the one checker. That takes the driver 0.3 cores at 600,000 lookups a second. Each request for a batch doubles as a reading
of the sender's clock, bounded on both sides, and reads are placed at the late bound. The bounds were 5 to 8 ms apart.

Every machine generates the whole stream of pages and drops those of other machines' servers. Splitting the stream would be
cheaper, but the pages would then depend on the layout, and would no longer be those of a run on one machine.

## The runs before that

At `a53654a`, with all pages sent from one machine, forty pooled servers had 64% of their windows over the goal through a power loss and a split, and 1,576 late pages. Unpooled, on
`larkspur-quick`, they had 43%. Under a rising load the pooled fleet collapsed at about 750,000 lookups a second.

Seventeen servers on seventeen machines, at `176d8dd` and the same load for each, behaved much as forty do: one window over the goal each for the power loss,
the restart and the split, and 5 late pages in the first seconds. Under a rising load they held the goal to 1.8 times the peak.

One rehearsal cut a server off from the machine that sent its pages, and had 24 late pages for it. A machine that loses power must not send pages either, or the run is void.

## Forty machines at 0.2.0

The run in [the record](runs-on-many-machines.md#forty-machines) was made twice before the work on [cold starts](cold-start.md). With that work it had 7 windows over the goal
and 67 late pages, between these two. Its hosts withheld about 0.36 of each restarted machine's 2 cores.

| p99 of a 5 s window | run 1, `35e6eb9` | run 2, `c699a20` | why |
| --- | --- | --- | --- |
| at 250,000 a second | 17 to 62 ms | 22 to 65 ms | |
| at the peak, before any fault | 54 ms | 75 ms | |
| 356 s: four machines lose power | **688 ms** | **827, 181 ms** | Pages that are sent to a dead machine wait for TCP to say so. The others take on its pages and keys. |
| 366 s: they start again, with their disks | **502 ms** | **502, 502, 354 ms** | A new JVM with an empty cache gets its whole load at once. Its machine runs out of CPU, and it sheds pages. |
| 386 s: 20 are cut off from 20, for 15 s | **162, 152**, 107, 120 ms | **344, 293**, 132, **210 ms** | Each half fetches for itself, so misses double. In run 2 the restarted machines were still out of CPU. |

| whole run | run 1 | run 2 |
| --- | --- | --- |
| windows over the goal, of 54 | 4 | 8 |
| p50, p99 | 11, 93 ms | 16, 169 ms |
| slow pages, failed pages | 0.31%, 0.05% | 1.2%, 0.28% |
| miss ratio, turnover | 5.4%, 399 s | 5.9%, 368 s |
| checked reads | 143 million | 143 million |
| `past_deadline`, and the longest page | 44, 0.83 s | 137, 0.84 s |
| cores for each server, at 250,000 and 600,000 | 0.19, 0.31 | 0.21, 0.33 |

Every late page that `bench` listed was sent within 3 s of its server's first page or its restart, while the machine had almost no idle time.
No server counted a late reply itself, so the time was lost outside its deadline: before it read the request, or after it replied. The hosts withheld more
CPU in run 2, even in calm traffic. In both runs the senders fell behind a little, which counts against the scores.

## Lone windows over the goal

`larkspur.yaml` in real time had first run on 10 and on 5 pooled servers, with `--shrink 16`. The miss ratios were within 0.3 points of `simulate`'s, but each run had one or two windows
over the goal that `simulate` did not, and 819 and 190 late pages. No cause was found then.

With forty servers such windows came at 1,370, 2,115, 3,200 and 4,370 s: each about half as late again as the last, which is how the serial collector grows a heap. In each, the process of the
backend with the most writes used a third of a core more for one second. On `thousand.yaml`, a log of the backends' collections put a full one, of 135 to 290 ms, in each window that
was over the goal. Simulated backends keep every written row, and now use G1.
