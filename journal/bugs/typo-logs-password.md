# A missing space put a password in the log

**Found by** an independent, model-run test of the sidecar.

**Showed as** `source.password:7fd7...: unknown field`, and the same for an `Authorization` header.

**Cause.** Inside braces YAML reads `name:value` as one name with no value, and messages quoted names. So they did the half of a password after a comma. The parser's own message quoted a value that began with `!`, or held a bad escape.

**Fix.** A name with no value, or with a character that names do not have, is given by its column. The parser's quotations are cut off.

**Cost.** None.

**Test.** `YamlTest.aSlipOfTheKeyboardPutsNoPasswordInTheMessage`.
