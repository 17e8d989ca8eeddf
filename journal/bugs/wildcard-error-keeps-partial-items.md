# A GraphQL error for every item failed none of them

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 20 of 20 items with null fields, still served 30 s after a fault of 1 s.

**Cause.** An error counted as placed if its path was longer than `items`. The path `["products", "@"]` leads to no item, yet `errors` was taken out of the envelope.

**Fix.** An error is placed only if its line of the reply has an item or a null there. Otherwise it counts against the whole reply.

**Cost.** None measured.

**Test.** `ReplyRulesTest.aGraphqlErrorWhosePathLeadsToNoItemLeavesNoItemTrusted`.
