# U+2028 in a value split a streamed line

**Found by** a model-run test of pages over HTTP.

**Showed as** The character passed raw into a streamed reply.

**Cause.** JSON allows U+0085, U+2028 and U+2029 in a string, but Python's `splitlines` ends a line at them.

**Fix.** They are escaped in lines.

**Cost.** A streamed value with any line break is copied once more.

**Test.** `PagesTest.aStreamedValueHasNoCharacterThatAClientTakesForTheEndOfALine`.
