# A cache file that one run skipped brought dropped values back

**Found by** an independent, model-run test of the operator's tools. A server kept its cache, ran once with `--shared-memory off`, and dropped keys that its feed had omitted. Its next run reattached the old file, and served 20 of 20 dropped values.

**Cause.** Nothing marked the file as superseded.

**Fix.** A run with `off` deletes its id's idle file in the usual place. The test is `CacheMemoryTest.aRunThatKeepsNothingEndsWhatAnEarlierRunKept`.

**Cost.** That kept cache is lost. A run cannot know of a file in a directory that only an earlier run's flag named.
