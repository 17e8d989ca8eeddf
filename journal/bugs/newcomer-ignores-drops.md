# A new server ignored old drops, though it had filled itself with their old values

**Found by** an independent, model-run test of the core and the cluster. It was never released.

**Showed as** up to 104 of 200 old values, on every server, after a change that the feed omitted. The dropping server had been cut off while another started empty.

**Cause.** A server passed over drops from before its feed began, since all that it fetched was newer. A peer's value may have been fetched at any time.

**Fix.** Once it has taken any value from a peer, it heeds every drop.

**Cost.** A new server that hears a peer's old drops only after its fill has begun fetches those keys again.

**Test.** `DropNewsTest.aNewServerThatWasFilledBeforeItHeardHeedsTheDrops`.
