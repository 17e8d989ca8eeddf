# An error inside a list, or late in a message, gave "not found"

**Found by** an independent, model-run test of the clients and connectors. 40 of 40 keys of a failed shard got nil.

**Cause.** A list was judged by its name alone, and a message by its first 100 characters.

**Fix.** Both splitters pass on the first 4,096 characters of a list's values or of a message. A list with a word for an error is [unexplained](unknown-words-give-not-found.md).

**Rejected.** Failing on such a list at once. It may hold what goes with the items, such as a title, and then it is gone once the absent keys are asked for alone.

**Cost.** That text is scanned in each reply. It was not measured.

**Test.** `AbsentKeysTest.aUsualWordForAnErrorIsNotLearnedThoughFullRepliesHaveIt` failed without the fix. `aWordInAListThatComesWithAnItemIsNoError` guards healthy services.
