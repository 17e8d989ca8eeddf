# A line added to the file's last backend failed its lookups

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** 56 `NOBACKEND` errors, 17 keys fetched twice at once and every entry dropped, after a header was added by an atomic rename.

**Cause.** The fix for [half-written files](half-written-source.md) took any text added at the file's end for the rest of one. It removed the backend, and added it again.

**Fix.** An edit by rename waits for a restart again, unless the file before it was written in place under a minute ago, or ended in the middle of a line. Text that is added in place cannot be told from the rest of a stalled write, so it is put in force, but by `Engine.replaceBackend`. The old source answers the lookups that it has, and the new one is not asked for a key until the old one is done with it.

**Cost.** Such text still empties the backend if it changes what is read, since the entries may be another source's, or if the backend is under a minute old, since it may lack its password. A file that is cut at a line's end, and otherwise mended by a rename, keeps its half source until a restart. The log says so.

**Open.** A writer that stalls before `prefix:` and an operator who appends that line leave the same bytes at the same times. The first needs the new source at once, and without the old one's entries. Simpler rules were weighed, and each brings a bug back:

| reopen a backend | what comes back |
| --- | --- |
| At any edit of its source | This bug, for every backend and every way of editing. |
| Only in its first minute | Wrong values until a restart, after a longer stall. |
| Only at a write in place | The same, when a write fails and an editor mends the file. |
| Only if it reads other data | Failed lookups until a restart, when the missing line was the password. |

**Test.** `ReplacedBackendTest`, `OpenBackendsTest`, and `OperationsTest.textThatIsAddedInPlaceFailsNoLookupInFlight` and `aLineThatIsAddedByRenamingAWholeFileWaitsForTheRestart`. `aLineThatIsAddedInPlaceLeavesItsBackendOpen` is expected to fail.
