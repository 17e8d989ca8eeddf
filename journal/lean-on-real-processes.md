# Why did lean backends lose windows on real processes, and none in virtual time?

[Earlier runs](late-refresh.md#real-processes) of `lean-sale` and `lean-repricing` each lost one window in two runs of three. In `simulate`, the sale's p99 is 23 ms against a goal of 150, so a small error in the model of the backends is an unlikely cause.

We ran both with `bench --zones 3`, side by side on 20 and 12 cores of an otherwise idle 32-core virtual machine, and noted when each window ended. Each cell is three runs, in percent.
The second build's runs were scored for 90 s, in place of 120 and 150, so they end before the third repricing. The two builds ran on different machines, and not in turn.

| build | scenario | windows over | slow pages | miss ratio | worst window's p99, ms |
| --- | --- | --- | --- | --- | --- |
| 5a15a292 | `lean-sale` | 0, 0, 0 | 0.056, 0.012, 0.023 | 5.79, 5.78, 5.77 | 112, 39, 35 |
| | `lean-repricing` | 0, 0, 0 | 0.015, 0, 0 | 8.28, 8.30, 8.29 | 125, 64, 58 |
| ff8cd044 | `lean-sale` | 0, 0, 0 | 0.142, 0.117, 0.118 | 5.90, 5.97, 5.95 | 54, 40, 35 |
| | `lean-repricing` | 0, 0, 0 | 0, 0, 0 | 8.77, 8.78, 8.79 | 55, 40, 40 |

No promise was broken.

**The lost windows did not come back, so their cause is likely and not proved.** The nearest miss was the first run. Both fleets, which share no process or core, had their worst window within a second of each other.
That was just after the sale's five new servers had started, and in the run whose cores waited longest for the host's: 4% of the time. In the earlier runs they waited 8 to 18%, and all three fleets
once lost the same window. Starting a JVM costs nothing in virtual time.

**Servers that join cost pages that `simulate` does not see.** Nearly all of the sale's slow pages failed, in the windows in which its servers started. With the first build that was 0.2 to 0.7% of one window.
With the second, whose servers warm up for longer, it was 0.1 to 0.8% of three windows. That is close to losing a window, and misses the aim of 0.1% slow pages. We did not trace where those pages failed.

## With 0.7.0

These are whole runs of 8fed40b8, with `bench --zones 3` on one 32-core machine. None had a violation.

| run | windows over | slow pages | failed pages | misses | seconds that cores waited for the host | the load kept up |
| --- | --- | --- | --- | --- | --- | --- |
| The sale, seed 1 | 1 of 24 | 0.26% | 0.21% | 5.73% | 327 | No |
| The sale, seed 2 | 0 | 0.18% | 0.18% | 5.72% | 227 | Yes |
| The repricing, seed 1 | 0 | 0 | 0 | 8.23% | 344 | Yes |

The one window had a p99 of 178 ms. It was at 110 s, when five servers start. The failed pages were not traced, but their number fits a load that gives a page up after four servers have refused it.
