# What would each backend fetch in a fleet of another size?

## The problem

A new user could not learn how much memory, disk or how many servers to buy, nor whether a backend would survive a lost zone. The aim was a forecast within 20% for nine backends in ten. **It was missed.**

## The method

The controller has each backend's miss curve. The hard part is how the stores would split another amount of space. They keep what saves the most cost for each byte, so `Sizer` finds the one price at which the backends fill the space.
The curve gives only the change in fetches, and the measured rate gives the level. More servers are more pooled space, a lost zone is less, and a disk is a second sale of space to the backends that have feeds.

## What was tried

Eleven generated workloads gave 388 forecasts to choose by. These figures are from a prototype of the model, with one change at a time from a similar start.

| model | within 20% |
| --- | --- |
| No change at all | 46% |
| **One price, by the policy's miss costs** | **59%** |
| Each backend's own present price, or halfway to it | 59%, 60% |
| The square root, or the fourth root, of the costs | 2 points and 1 point worse |
| A floor of 0.001 or 0.01 under the costs | 55%, 56% |
| Discounting other cells' copies by how much is held | 3 to 5 points worse |
| A softer edge to each band of heat | 4 points worse |

Nothing passed 60%. The errors have causes that no constant mends:

- Many backends fetch under 10 keys a second, where 20% is within the noise of counting.
- The allocator raises a backend's cost as its fetches grow, so the split in the other fleet is not the one that today's costs give.
- A server samples keys that are at home in its cell. Among zones, most of those are copies whose loss costs a hop and no fetch.
- A sample that misses a few large values can be half the true bytes.
- When space cures nearly every miss, what is left is small, and 20% of it is far under the curve's own error.

## The check

`check-plan` simulates each workload for 180 s, forecasts, and then simulates each other fleet. A lost zone is measured over the minute after the loss. The workloads are steady, with three times the generator's workers, and with disks that may be written without limit.

The first check, on seeds 101 to 120, had 44% within 20%, which was no better than assuming no change. The forecast left out refetches, since they stop when a backend is busy, but the backend counts them, and so had the prototype.
With refetches in, the check was run on 20 more workloads, seeds 201 to 220, and nothing was changed afterwards:

| change | forecasts | within 20% | if busy | within a factor of 2 | within 20%, assuming no change |
| --- | --- | --- | --- | --- | --- |
| half the memory | 130 | 57% | 63% | 89% | 38% |
| twice the memory | 130 | 52% | 59% | 89% | 45% |
| half more servers | 130 | 65% | 69% | 94% | 49% |
| a disk added | 130 | 38% | 44% | 62% | 43% |
| the disk removed | 130 | 42% | 45% | 85% | 45% |
| a zone lost | 83 | 63% | 81% | 86% | 33% |
| all | 733 | 52% | 60% | 84% | 43% |

For a disk, added or removed, the forecast is within 20% less often than assuming no change.

"If busy" counts only the backends that fetched 10 keys a second or more. Workers were not checked: they are the fetches times the present time of a fetch.
A better forecast needs curves of the keys whose fleet home a server is, and the allocator's own costs at the new load.

## The disk forecast was taken out

A forecast that is worse than none would mislead whoever buys disks by it. So `plan` has no `--disk`, and makes no forecast for a fleet that has disks, since each of those would rest on the same model.
The other four rows above are what is left: 473 forecasts, of which 59% were within 20% and 90% within a factor of 2. Assuming no change had 42% within 20%. Those totals are worked out from the rows' rounded figures.
