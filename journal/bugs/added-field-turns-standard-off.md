# Declaring a condition turned the standard's own off

**Found by** a model-run test of services' replies, on real processes.

**Showed as** none of 60 keys with a standard error failing. With `absent` beside `google-rpc`, every absent key failed. Responses to batched GraphQL queries were served with their `errors`.

**Cause.** A declared field replaced the standard's condition, and `success` also skipped GraphQL's paths. An item that is a whole response was judged as data.

**Fix.** Declared conditions are joined to the standard's. An item outside `data` or `result` is judged as a response.

**Cost.** A source that used `success` to accept GraphQL's partial errors now fails those keys.

**Test.** `ReplyRulesTest.aDeclaredConditionAddsToTheStandards` and `eachResponseToBatchedGraphqlQueriesIsJudgedAsAReply`.
