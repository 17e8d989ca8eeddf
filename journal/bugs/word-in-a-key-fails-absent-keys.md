# A word in a key failed a batch's absent keys

**Found by** an independent, model-run test of the latest fixes. A healthy service's replies had a link that repeated the request. All 20 absent keys that shared a page with `the-terror` got an error, and so did 20 that held the word. None did in 0.7.0.

**Cause.** Since [no witness overrules an error](witness-overrules-error.md), any new value that holds `error`, `fail` or `partial` counted as a report of one, even where it only repeated a key.

**Fix.** `ReplySigns.excuseWordsOf` takes the request's keys out of a member's name and whole value, whatever their case, punctuation or URL encoding, and looks for such words in the rest. Nothing else was tried.

**Left.** A key that is nothing but such a word, as `error` is, cannot be told from the service's own report. If the reply repeats it, its batch's absent keys still fail.

**Test.** `AbsentKeysTest.aWordInAKeyThatTheReplyRepeatsIsNoError` failed without the fix. `aKeyHidesNoErrorOfTheServicesOwn` checks that real errors still fail.

**Cost.** A pass over the keys for each reply that has such a word. It was not measured.
