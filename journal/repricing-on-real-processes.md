# Why did a repricing pass in virtual time, and fail on real processes?

With 0.6.0, forty servers met a repricing of 50,000 keys a second. `simulate` had no window over the goal. Real processes had up to 99% slow
pages, and made fewer fetches.

## What was tried

The scenario was cut down to the repriced backend: 125,000 keys, 25,000 lookups a second, and 40 workers of 4 ms. All runs are of 0.6.0.

| run | slow pages | fetches for each 100 lookups |
| --- | --- | --- |
| An eighth of the size, simulated | 19.5% | 28.7 |
| An eighth of the size, real processes | 21.8% | 28.6 |
| Full size, simulated, with steps of 50, 10 or 1 ms | 0 | 35 in the storm |

So the simulator's queue, steps and leases are not the cause. Where real processes have processor time to spare, the two agree, even in overload.

At full size, the simulated pass had no margin. Refetches kept the workers 98% to 102% busy, and p50 crept from 10 to 20 ms in 30 s. Any loss of
capacity would have started a queue. Fetch budgets then hold fetches back: in the small simulation, use of the workers fell to 68% for a second. That is one way to get fewer fetches.

The real backend also did work that the scenario says is free. One event loop answered its fetches, saved each write with a system call of
its own, and sent every change to every server. With its workers 11% busy, the backend process took 0.34 cores for 2 servers and 0.44 for 10. By that slope, 40 servers would
need 0.8 cores, most of it on that loop.

## What changed

The driver now sends writes in frames of up to 1,024, and feeds have event loops of their own. With 10 servers the process takes 0.37 cores, on three loops.

## What is not known

These runs shared busy cores, so their latencies say little. The backend's loop is the likely trigger, but the full-size real run was not repeated to
show that. Code takes no time in `simulate`, so treat a pass as unproven if `--trace` shows a backend over about 90% busy.
