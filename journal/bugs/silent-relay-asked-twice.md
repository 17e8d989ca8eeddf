# A silent relay was asked twice before the third was asked at all

**Seen** once, with two relays of three paused. The feed's evidence grew 1.47 s old, and 151 keys were fetched again. No value was stale.

**Cause.** Every 5 s a reader returns each backend to its first relay. If that fell while a poll waited on the second relay, the next repeat went to the second again, and cost a further 400 ms.

**Fix.** A backend whose poll is being repeated keeps its relay. `FeedTest.aSilentRelayIsNotAskedAgainWhenReadersReturnToTheFirst` holds that.

**Cost.** That backend returns to its first relay 5 s later.
