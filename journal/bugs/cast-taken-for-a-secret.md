# A query with `secret::text` was refused

**Found by** an independent, model-run reading of the fleet file's parser, and shown by its test. It was never released.

**Showed as** "another field has run into this", for an unquoted query that 0.5.0 took.

**Cause.** The check for [a password that has run into the value before it](password-logged-in-value.md) took a cast for that field's colon.

**Fix.** A double colon does not count.

**Cost.** A password that starts with a colon is not caught by that check.

**Test.** `YamlTest.anUnquotedQueryMayCastAColumnOfThatName`.
