# A refused certificate raised no alert

**Found by** a model-run test of the operator's tools.

**Showed as** `tailblame_file_in_force` stayed 1, the next start failed, and so did `status`.

**Cause.** A file that the fleet file names was checked only at an edit. Commands read the private key and the disk's key, which they never use.

**Fix.** The metric asks each file's reader for its state. Commands read only `trust`.

**Cost.** None known.

**Test.** `FleetWatcherTest.aBadCertificateIsAProblemWithNoEditAndUntilItIsMended` and `aCommandNeedsNeitherThePrivateKeyNorTheDisksKey`.
