# A failed `GET` shifts the replies of redis-lua's pipeline

**Found by** a model-run test of clients and connectors.

**Showed as** 20 of 20 later reads were one reply behind.

**Cause.** The client throws at a pipeline's first error, and leaves the other replies unread. It would on Redis too, where a `GET` seldom fails.

**Fix.** None. Only a close would save this client, and it sends nothing that tells it from redis-py 4, redis-rb 4 or Predis. Closing every such connection at an error would fail those clients' other commands at each backend fault. The manual no longer calls it safe.

**Cost.** None.

**Test.** `OpenBugsTest.aClientThatAbandonsAPipelineAtAnErrorGetsNoOtherKeysValue`, which is expected to fail.
