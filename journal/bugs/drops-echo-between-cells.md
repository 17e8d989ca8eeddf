# Drops echoed between cells until whole backends were flushed

**Showed as** over a thousand resets of one backend in ten minutes, after about 70 drops. Six real servers in three zones were short of cores. No value was wrong or stale.

**Cause.** A drop is made again when a server hears of it over 0.5 s late, and such a repeat is not itself repeated. But a frame to another cell did not say which drops were repeats.
So a cell with one slow server repeated every other cell's repeats, and sent them back. With three such cells the drops doubled in each round, until the logs wrapped. Each cell then gave up the backend's entries, and that news echoed too.

**Fix.** Between cells, each dropped key says whether it is a repeat, and an imported repeat is never repeated.
In `FleetHomesTest.aDropDoesNotEchoBetweenCellsThatEachHaveASlowServer`, one drop was still causing 32,000 frames in 5 s, ten seconds later. It now causes none by then.

**Cost.** One byte for each key that is dropped between cells. As within a cell, a server that also hears the repeat late has nothing taken back a second time. The seeded test of drops under faults between cells passes on 60 seeds.
