# Half of a fleet file was put in force while its writer stalled

**Found by** a model-run test of the operator's tools.

**Showed as** 22 of 30 lookups of a new backend gave the wrong language, and the backend below it lost its entries.

**Cause.** Any text that two polls agreed on was applied.

**Fix.** `Writers` follows the file through inotify, and an edit waits until its writer has closed it. A lease would also see a writer that began before the process, but only the file's owner may take one.

**Left.** Nothing tells a half whose writer has died from a whole file. So [text that is added at the end](half-written-source.md) still reopens the last backend. Waiting for a restart instead would keep a wrong source in use.

**Cost.** An inotify instance for each process.

**Test.** `FleetWatcherTest.anEditInPlaceWaitsUntilItsWriterHasClosedTheFile`.
