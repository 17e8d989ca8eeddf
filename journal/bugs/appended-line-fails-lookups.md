# A line added to the file's last backend failed its lookups

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** 56 `NOBACKEND` errors, 17 keys fetched twice at once and every entry dropped, after a header was added by an atomic rename.

**Cause.** The fix for [half-written files](half-written-source.md) took any text added at the file's end for the rest of one, and opened the backend again.

**Fix.** It does so only if one of the two files was written in place, or the first ended in the middle of a line. An edit by rename waits for a restart again. **Still open** for a line that is appended in place: that cannot be told from a stalled writer, and the wrong values would be worse. The lookups then in flight fail.

**Cost.** A file that is cut at a line's end, read by a start or renamed into place, and then mended by a rename, keeps its half source until a restart. The log says so.

**Test.** `OperationsTest.aLineThatIsAddedByRenamingAWholeFileWaitsForTheRestart`, and `aLineThatIsAddedInPlaceLeavesItsBackendOpen`, expected to fail.
