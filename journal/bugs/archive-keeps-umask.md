# An archive that was made under a strict umask ran for no other user

**Found by** an independent, model-run test of the operator's tools.

**Showed as** files that only their owner and group could read, after `scripts/package` under umask 027. The systemd unit runs as a user of its own.

**Cause.** The archive took whatever modes its copies got.

**Fix.** `scripts/package` sets them.

**Cost.** None.

**Test.** `scripts/test-archive` now packages under umask 077, and checks every mode.
