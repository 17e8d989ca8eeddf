# An unquoted password that starts with `!` was read as empty

**Found by** reading the code, in a model-run review of the server.

**Showed as** `password: !abc` gave no error and an empty password. `&abc` did the same, and `prefix: !x y` lost its first word.

**Cause.** YAML takes that word for a tag or an anchor, and the reader passed over both.

**Fix.** A value with either is refused, with the advice to quote it. `!!str` is allowed. `password: #abc` is still a comment, since it looks just like a value that is commented out.

**Cost.** A file with an unused anchor or a tag on a value must drop it.

**Test.** `YamlTest.aSlipOfTheKeyboardPutsNoPasswordInTheMessage`.
