# A server that was away for a whole verdict kept the values that its cell had given up

**Found by** an independent, model-run check of clients' records.

**Showed as** 96 of 96 reads stale at a server that returned with its cache kept, 79 s after a row was mended by hand and a spot check had found it. After a cut from its peers, 95 of 95 were.

**Cause.** Peers told of a verdict only while it lasted. Nothing said that one had come and gone, so the server went on renewing its entries, and as their home it handed them to others.

**Fix.** A verdict has a mark, which rises with each finding. Servers go on repeating it, and keep it with a kept cache. One that hears a higher mark than its own, of a verdict that is over,
stops believing the feed for 5 s, and so does its cell, which may have taken its old values. That raises no mark, so it happens once. A server whose feed began after the verdict only notes the mark.

**Later.** A returning server could wait 5 s for the next reminder, so a verdict is now sent whenever a server is met. Verdicts also pass through gateways that lack the backend, and reach servers that do not pool it.

**Open.** If all the servers that heard a verdict lose their caches together, nobody is left to tell it.
Nor does 0.5.0 tell or hear of a verdict that is over.

**Cost.** Each such return costs the cell that backend's entries again. After its first verdict, a backend costs each server a small frame to each peer, twice a second for ten minutes and then every 5 s.

**Test.** `MissedVerdictTest`, whose `aVerdictReachesAServerThoughAllThatHeardItCrashTogether` passes since [a clean stop has a roll call too](clean-stop-skips-roll-call.md).
