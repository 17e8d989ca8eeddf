# A Redis stall of over 2 s dropped every entry

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 1,000 of 1,000 keys fetched again after Redis was stopped for 3 s, with two relays.

**Cause.** Each relay's feed had the fetches' timeout, so all gave up sound connections together.

**Fix.** The feed waits up to a minute, since a late round only gives no evidence, and asks again while a script keeps Redis busy. It gives up sooner if a new connection is answered and its own is still silent 2 s later.

**Cost.** A dead connection is replaced after 4 s, where it was 2 s.

**Test.** `FeedGuardsTest.aStallDropsNothing` and `aConnectionThatIsSilentWhileRedisAnswersIsReplaced`.
