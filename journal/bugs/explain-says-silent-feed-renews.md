# `explain` said that a silent feed renews an entry

**Showed.** While a feed had been silent for 13 s, every server's row said `feed renews: yes`, under a line that said that no feed had renewed the entry.

**Cause.** The column said only whether the feed's next answer would renew it.

**Fix.** It also needs an answer from the feed within the last 2 s.

**Test.** `ExplainTest.aSilentFeedIsNotSaidToRenewAnEntry`.
