# The server that dropped a key took its old value back from a peer

**Found by** an independent, model-run test of the fix of [drop-misses-other-servers](drop-misses-other-servers.md).

**Showed as** 13 of 60 old values on the dropping server, after a change that the feed omitted, while its link to the keys' home stalled.

**Cause.** After 2 s its misses went to peers again, and one of them had taken the old value from the home, which had not heard.

**Fix.** That of [dropper-forgets-absent-peer](dropper-forgets-absent-peer.md), which also has what is open.

**Tried and failed.** Taking a dropped key's next entry only from the backend: first [for a minute](dropped-keys-bypass-pool.md), and then until every peer had heard.

**Test.** `DropNewsTest.theDropperTakesNoOldValueBackMeanwhile`.
