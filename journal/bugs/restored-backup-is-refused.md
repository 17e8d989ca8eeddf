# A process that started after a failover refuses a backup from before it

**Found by** an independent, model-run test of the connectors. 100 of 100 lookups failed, with an error that says to restart the process.

**Cause.** With no earlier sight of that timeline, the backup looks like the old primary.

**Fix.** **Open, with no safe fix.** Take two histories. In one, a cold backup of the primary is restored on purpose. In the other, the primary was shut down at that same moment and replaced, and a boot script starts it again.
The files are the same, byte for byte, and so is every answer. To accept the first is to serve the second's stale rows, so the process fails lookups and names the cure.

**Cost.** None yet.

**Test.** `TimelinesTest`.
