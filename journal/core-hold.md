# Should an event loop stay on one core?

## The problem

A server takes 300 pages a second, and its loop wakes four or five times for each. The profile is flat, and mostly waits for memory. Linux moves a waking thread whenever its last core is busy at that instant, and each core has its own megabyte of cache.

## What was tried

Four sidecars on five cores of a busy 32-core EPYC virtual machine, with `peak.yaml`'s backends, a tenth of its keys, and JSON values. The driver and the backends shared those cores. The loops were pinned and freed by turns, 2 s each, six times. "An app" is sixteen threads that work for up to 4 ms in 4 MB of their own, and take two cores in all.

| µs a page | the loop ran | it waited for a core |
| --- | --- | --- |
| Free | 887 | 62 |
| Pinned | **776** | 130 |
| Free, beside an app | 729 | 543 |
| Pinned, beside an app | **637** | 814 |
| Free, eight servers, in three turns | 972, 950, 821 | 894, 736, 335 |
| Pinned | 901, 850, 761 | 864, 649, 453 |
| `SCHED_BATCH` | 959, 818, 854 | 905, 387, 394 |

Pinning gave 0.87 to 0.92. I had guessed that an app would spoil the cache anyway, and so leave no gain. It did not. But a pinned loop waits longer, and behind a real-time thread it would wait for ever.

| other guesses | the loop's time | |
| --- | --- | --- |
| Huge pages for class metadata, stacks and malloc, in two of four servers | 0.99 of the other two's, before and after | Dropped. The heap and compiled code have them already. |
| A young generation of 16 MB, with no prefetch on allocation | 724 against 711, and 14 µs of collecting | Dropped. |

## The design

A fixed pin is not safe beside an app or another server, and an option would leave the gain unused. So a timer reads the loop's `schedstat` ten times a second. After five calm periods it holds the loop on the core where the kernel last put it. One period with a wait of over a quarter, or with no run at all, ends the hold.
Servers that pick one core wait for each other, let go, and are placed again. A machine that is short of cores holds nothing, so this does not raise the highest rate.

A thread inherits its starter's cores, and the loop starts fetch threads. The timer gives those their cores back at its next look.

An embedded server is not held: its pages run on the app's threads.

## What the hold itself gains

Two fleets of four ran side by side on the five cores, which were over half busy. One fleet never held its loops. Each row is one run of 15 s.

| most waiting allowed | held | the loop's µs a page, with and without | p50, ms |
| --- | --- | --- | --- |
| An eighth | 34% of the time | 691, 699 | 7.34, 7.32 |
| An eighth | 43% | 649, 669 | 7.34, 7.23 |
| **A quarter** | 97% | 672, 712 | 7.52, 7.44 |

An eighth was too timid. A quarter gave 0.94, which is less than a fixed and even placement gave, and one run is weak evidence. A large fleet on a quiet machine has not been measured.
