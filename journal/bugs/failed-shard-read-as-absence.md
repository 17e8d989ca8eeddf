# "No such host" was read as "no such key"

**Found by** an independent, model-run test of [the fix for unknown words](unknown-words-give-not-found.md). For each of ten wordings, 10 of 10 keys of a failed shard got nil.

**Cause.** A changed member was excused by any word for absence, by a leading "no" beside a good status, or by having held a number.

**Fix.** None of those counts if the member speaks of a shard, a host, a credential or the like. In a message, vague words such as `invalid` count only beside a key of the request. Three healthy forms that failed their absent keys are now excused: `unresolved`, a map of statuses with 404, and a `source` that changes from `cache`.

**Rejected.** Excusing only members that repeat the lacking keys. Healthy services also send "Some products were not found", or a count.

**Left.** A failure in the words of an absence that names nothing on the list.

**Cost.** A service whose items are hosts or tables, and whose message says so, fails its absent keys. At first [so did many others](shop-words-fail-absent-keys.md).

**Test.** New cases of `AbsentKeysTest.aMemberThatComesOnlyWithAnAbsentKeyFailsItInAnyWords` and `aMemberThatAnAbsentKeyExplainsFailsNothing` failed without the fix.
