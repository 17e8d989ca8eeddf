# A server did not ask a third relay while two were silent

**Found by** an independent, model-run test of the core.

**Showed as** all of 1,000 unchanged keys fetched again when two of three relays were paused for 2.8 s.

**Cause.** No more than two relays may work on one poll, so that busy relays are not made busier. A paused relay counted as working until its link closed.

**Fix.** A relay answers every frame of polls at once, with an empty frame if it has nothing ready. One that has said nothing since it was asked counts for neither the limit nor the backoff, while there is another to ask.

**Cost.** A server that is itself too slow to read its links may ask every relay once. Each silent relay still costs about 400 ms. On two cores of a busy machine the script once saw 150 keys fetched again, where it allows 100, with the feed 1.52 s old. The run before saw one. That was not traced.

**Test.** `FeedTest.aThirdRelayIsAskedWhileTwoAreSilent`.
