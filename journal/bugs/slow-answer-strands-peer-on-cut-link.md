# One slow answer left a server on a link that was cut

**Found by** `SharedLinkTest.bothPeersTurnToTheOtherLinkBeforeTheCutOneTimesOut`, which failed now and then on a busy machine. A server stopped pooling with a peer that it could still reach.

**Cause.** Two peers have two links, and each overdue request switches between them. With one link cut, one slow answer on the good link switched back to the cut one.
The peer then counted as silent, and a silent peer is only pinged. An unanswered ping switched nothing, so every ping took the cut link.

**Fix.** A ping turns to the other link if the last ping on its link went unanswered.

**Test.** `SharedLinkTest.oneSlowAnswerOnTheOtherLinkDoesNotLeaveAPeerOnTheCutLink` holds the good link for a few lookups. Without the fix it gave up after 60 s, as the flaky run had.
A first version read from the peer with the higher id, and passed without the fix: that peer recovers when the cut link times out.

**Cost.** None. A server still pools only with peers that it can dial, so it gives a peer up once its own link has timed out and cannot be dialled again.
