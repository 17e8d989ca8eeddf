# A pasted condition was accepted, and never held

**Found by** a model-run test of services' replies, on real processes.

**Showed as** errors served and renewed under `rc = 500–599`, curly quotes, a no-break space and `data = NULL`.

**Cause.** Any unknown text was taken for a member's name or a literal.

**Fix.** Outside quotes a condition may have only letters, digits and plain punctuation, and the message names any other sign. Texts that look like ranges and are none, such as `5xx`, are refused too. The condition's own words may have any case.

**Cost.** A fleet file with such a condition is refused until it is mended.

**Test.** `ReplyRulesTest.aConditionThatCouldNeverMatchIsRefusedWithItsCause` and `aConditionsOwnWordsMayHaveAnyCaseAndItsQuotedTextAnySign`.
