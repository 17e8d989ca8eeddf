# A lookup got no retry if its own server made the fetch

**Found by** a model-run review of the manual's known limits.

**Showed as** failed lookups in a pool after a broken connection, a 502 or a frozen replica. A server whose route was cut failed its own keys for as long as the cut lasted.

**Cause.** Only a peer's fetch was retried. A frozen replica also makes every server ailing, which stopped all retries. And a retry that failed ended its lookup, though the first fetch might still answer.

**Fix.** The same retry, under the same budget, now goes to the key's next home. A retry says so in its batch, and a source with replicas sends it to the primary. With such a source, ailing servers take retries too.

**What failed.** Going on to a third home after a decline gave a hung backend a key from three servers. Skipping the homes that had declined the lookup left none for the retry.
A greatest age of 0 would have reached the primary with no new call, but some sources take that for a refresh.

**Cost.** When a backend fails for all, the budget of 64 retries and then one a second is spent a little sooner. A lookup whose retry fails while its first fetch hangs now fails at its deadline, and not at once.

**Open.** A server with no peer has no second fetch, by promise 5.

**Test.** `OwnFetchLostTest`.
