# A source that said it lagged was served anyway

**Showed as** `get` and `getFresh` giving a value from a source whose `asOfNanos` declared 60 s of lag.

**Cause.** Only hits asked the source. The miss that fetched a value dated it by the start of the fetch, and so did the peers that waited for it. Two more cases shared that
cause: the feed renewed such a value past a change that it had missed, and the value became a hit once the source had caught up.

**Fix.** A value is dated once, as it arrives. The feed renews it only if it has not named the key since that date. A lookup that the value is too old for fails, and is not fetched for again.

**Cost.** A fresh read fails while its source declares any lag. An HTTP source does that for an hour after a lagging copy has answered.

**Test.** `LaggingSourceTest`, six of whose cases failed before.
