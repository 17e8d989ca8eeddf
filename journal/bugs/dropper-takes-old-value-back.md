# The server that dropped a key took its old value back from a peer

**Found by** an independent, model-run test of the fix of [drop-misses-other-servers](drop-misses-other-servers.md).

**Showed as** 13 of 60 old values on the dropping server, after a change that the feed omitted, while its link to the keys' home stalled.

**Cause.** After 2 s its misses went to peers again, and one of them had taken the old value from the home, which had not heard.

**Fix.** [Until every peer has heard](dropped-keys-bypass-pool.md), and for a minute at most, a dropped key's next entry comes only from the backend.

**Open.** If the home is cut off for longer, or the new entry is evicted meanwhile, the old value can come back until the home hears.

**Cost.** One fetch for each drop, which a peer might have saved. Up to 65,536 keys a backend are remembered.

**Test.** `DropNewsTest.theDropperTakesNoOldValueBackMeanwhile`. The open part is that of `orOneThatIsCutOffFromThemAll`.
