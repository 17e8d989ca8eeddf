# A password reached the log as part of the value before it

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** `connections: cannot use '4 password:...'`, after a line with no space after its colon that was also indented too far.

**Cause.** YAML joins such a field to the value before it, and messages quoted values. The [first fix](typo-logs-password.md) covered only names.

**Fix.** A message cuts its quotation at anything that looks like a joined field. An unquoted value that a password or secret has run into is refused, since a `user` or `prefix` would take it silently.

**Cost.** A value that really holds ` password:x` needs quotes.

**Test.** `YamlTest.aSlipOfTheKeyboardPutsNoPasswordInTheMessage`.
