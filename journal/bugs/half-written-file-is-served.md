# Half of a fleet file was put in force while its writer stalled

**Found by** a model-run test of the operator's tools.

**Showed as** 22 of 30 lookups of a new backend gave the wrong language, and the backend below it lost its entries.

**Cause.** Any text that two polls agreed on was applied.

**Fix.** `Writers` follows the file through inotify, and an edit waits until its writer has closed it. A lease would also see a writer that began before the process, but only the file's owner may take one.

**Left.** Nothing tells a half whose writer has died from a whole file. So [text that is added at the end](half-written-source.md) still reopens the last backend. Waiting for a restart instead would keep a wrong source in use.

**Cost.** An inotify instance for each process.

**Test.** `FleetWatcherTest.anEditInPlaceWaitsUntilItsWriterHasClosedTheFile`.

## What is left

A writer that dies, or closes the file between parts, leaves the same bytes and the same events as an operator who shortens the file. So any rule that withholds that half also withholds a real edit. A line that ends every whole file would tell them apart, but would refuse every file that exists. `FleetWatcherTest.halfOfAFileIsNotAppliedThoughItsWriterClosesItBetweenParts` is expected to fail.

A process that starts during a write could look for the writer in `/proc`. That shows only its own user's processes in its own container, and the file is usually written by root. We did not build that.
