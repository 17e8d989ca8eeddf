# A restore of PostgreSQL kept its epoch

**Found by** an independent, model-run test of the operator's tools.

**Showed as** stale values with no end, after a cold backup was restored while one of two relays was paused: 5,291 of 13,200 reads.

**Cause.** An epoch went on across a clean restart if the slot replayed the relay's last commit. A restored copy does that for a relay that
slept through what was undone. It then reuses log positions, and the other relay joined that epoch.

**Fix.** An epoch is a hash of the server's start time, its last crash, the database's OID and the proof. Every relay works it out for
itself, so announcing and joining are deleted, and no slot is resumed in a later run. No epoch can safely [span a restart](../clean-restarts.md), since a
restore erases the very run that would have to be found.

**Cost.** A clean restart of PostgreSQL now drops that backend's entries. A virtual machine that goes back to a snapshot with its memory
keeps its start time, and is caught only by a reader or relay that is ahead of it.

**Test.** `HistoryTest.aRestoreStartsAnEpochThatNoRelayHasBeenIn`, and the audit's `restores`.
