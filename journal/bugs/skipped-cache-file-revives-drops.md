# A cache file that one run skipped brought dropped values back

**Found by** an independent, model-run test of the operator's tools. A server kept its cache, ran once with `--shared-memory off`, and dropped keys that its feed had omitted. Its next run reattached the old file, and served 20 of 20 dropped values.

**Cause.** Nothing marked the file as superseded.

**Fix.** A run with `off` deletes its id's idle file in the usual place. The test is `CacheMemoryTest.aRunThatKeepsNothingEndsWhatAnEarlierRunKept`.

**Cost.** That kept cache is lost. A run cannot know of a file in a directory that only an earlier run's flag named.

## The rest of the bug

That left a cache in any other tmpfs. A new test showed that `off` was not needed either: a run in another place, or in a place that could not be used, left the first file to be reattached.

**Fix.** A server has one cache on a machine, that of its latest run. A run that keeps a cache leaves a link to it in `/dev/shm` and beside it. Every start follows the links of its id and fleet, at the top of each tmpfs, and deletes what they lead to unless that is its own file.
The test is `aRunThatKeepsItsCacheElsewhereOrNowhereEndsWhatAnEarlierRunKept`, which failed in all four cases.

**Not chosen.** A number for each run, kept in `/dev/shm` and in the seal, would delete nothing. But a container gets a new `/dev/shm` at each start, so a missing number would have to be believed, and the old cache would hold its memory for an hour.

**What no run can know.** A container that has neither the earlier tmpfs nor the earlier `/dev/shm` mounted is, for this purpose, another machine.
