# A failed node's keys were "not found", in a list of absent keys

**Found by** an independent, model-run test of [the fix for shops' words](shop-words-fail-absent-keys.md), which caused it. It was never released.

**Showed as** 10 of 10 existing keys "not found", for each of eight reports such as `"missing": [{"sku": "11", "reason": "connect ECONNREFUSED"}]`.

**Cause.** That fix believed any member that is named for absence and names a key, unless it had one of a list of words for faults. No such list is complete.

**Fix.** Words for machinery count again in such a member. Beside a key, only three things are excused: a phrase such as "not in the database", the name "service ids", and the data in a list of `discontinued`, `deleted` or `removed` items.

**Rejected.** Telling a title from a reason by its member's name. Lists reach this code as text, with no names, and those names are as open-ended as the words.

**Cost.** A title such as "Oak table" in a `missing` or `not_found` list fails its key. We prefer that to a wrong answer.

**Tests.** Eight cases of `AbsentKeysTest.aKeyMakesNoFailureLookLikeAnAbsence` failed before. `aTitleInAListOfMissingKeysIsNoError` is expected to fail.
