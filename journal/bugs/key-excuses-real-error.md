# A key that resembles an error's message excused that error

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** With the key `service-unavailable` in the batch, the message "Service unavailable" was ignored, and a lost shard's other key was "not found".

**Cause.** `ReplySigns.without` ignores case and punctuation when it looks for a repeated key.

**Fix.** `Echoes` takes a key out only where it stands whole, exactly as it was sent or URL-encoded. A message that is spelt just like a key still [differs from full replies](unknown-words-give-not-found.md), so it fails too.

**Cost.** If a reply repeats `The-Terror` in lower case, that batch's absent keys fail.

**Test.** Two new cases of `AbsentKeysTest.aKeyHidesNoErrorOfTheServicesOwn` failed without the fix.
