# A shard's failure in unknown words gave "not found"

**Found by** a model-run review of [the proof of absence](grpc-zero-status-gives-not-found.md). `"skipped": ["b"]` gave nil for a key that exists.

**Cause.** A member that differed from full replies failed a key only if it held a listed word for an error.

**Fix.** The default is turned round. A member that full replies leave out or empty, or whose word they never change, is `UNEXPLAINED` unless it has a usual word for absence. Such a reply proves nothing, since the member may be a cursor. The key fails if the member also comes with the key alone and beside a witness, but not with the witness alone. A source that has had no full reply asks for a witness alone first.

**Rejected.** Deleting the lists of words. `"missing": ["b"]` has the shape of `"skipped": ["b"]`, so shapes alone would fail every service that lists its missing ids. And [an outage's warning can be in full replies too](outage-warning-is-learned-as-success.md).
Counting a changed number, too: `"served": 10` is steady for as long as every page has ten keys.

**Left.** A report in unknown words that full replies have too looks like a new release's member. That "not found" lasts under 2 s. `AbsentKeysTest.aShardsFailureInUnknownWordsIsNoAbsenceThoughEveryReplyReportsIt` is expected to fail.

**Cost.** A service that lists its absent keys under an unusual name fails those keys, with a reason that names the cure. A failing key takes up to four requests.

**Test.** `AbsentKeysTest.aShardsFailureInUnknownWordsIsNoAbsence` and `aMemberThatComesOnlyWithAnAbsentKeyFailsItInAnyWords` failed without the fix. `aMemberThatAnAbsentKeyExplainsFailsNothing` guards healthy services.
