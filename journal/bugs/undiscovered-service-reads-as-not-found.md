# A failure of service discovery read as "not found"

**Found by** an independent, model-run test of [the fix for failed nodes](failed-node-reads-as-not-found.md).

**Showed as** 10 of 10 existing keys "not found", when a batch listed them as `missing` with a reason such as "no instances found in service discovery".

**Cause.** "Found in service" and "service id" were excused anywhere in a member, as saying where a key was looked for or what kind it is.

**Fix.** Only a database, table or index is such a place. "Service ids" is excused only in a member's name.

**Cost.** The reason "not found in the price service" fails its key.

**Test.** Three cases of `AbsentKeysTest.aKeyMakesNoFailureLookLikeAnAbsence`.
