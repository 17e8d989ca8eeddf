# The installed release belonged to the user id that had built the archive

**Found by** an independent, model-run test of the operator's tools. An ordinary user built the archive, and root unpacked it as the manual says. That user id could then edit the launcher, which runs with the fleet's secrets.

**Cause.** The archive recorded its builder as each file's owner, and root's `tar` keeps owners.

**Fix.** `scripts/package` records user and group 0, with no names. `scripts/test-archive` checks every entry's owner.

**Cost.** None.
