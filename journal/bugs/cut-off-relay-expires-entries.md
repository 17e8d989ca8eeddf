# A cut-off relay expired entries every 5 s when any deadline was 1.5 s

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** up to 431 unchanged keys fetched again in 22 s, though a second relay was healthy.

**Cause.** A server tries its first relay again every 5 s. It took that relay's useless answer, and asked the other only at the next poll. With a deadline of 1.5 s, a hit needs evidence under 490 ms old, so one wasted poll was too many.

**Fix.** An answer with no keys and evidence over 240 ms old is kept in hand while the other relays are asked, and the freshest is used. An answer with keys is taken as it is, since asking again would double the work in a write storm.

**Cost.** While every relay's evidence for a quiet backend is that old, each poll goes to all of them, at a few bytes each.

**Test.** `FeedTest.aRelayWithOldEvidenceCostsNoPoll`.
