# An old Redis primary was read after its name had moved

**Found by** a model-run review of the manual's known limits.

**Showed as** old values 2.4 s after a write to the new primary, and after 25 s from a quiet backend.

**Cause.** The name was looked up every 2 s through a cache of 5 s, only after a fetch had used its connection, and a connection was kept for 5 s regardless. A proxy that moved was never noticed.

**Fix.** The name is looked at four times a second through a cache of 1 s, in quiet spells too. A connection that is left behind goes at once, an HTTP one too. A new connection asks once a second which process it reaches.

**Open.** Until a move shows here, the old primary is read. One that was replaced sends the same bytes as one that was not and gets no writes, so only its operator can end that, by stopping or demoting it. With no feed, a value fetched in the second before the move shows lasts its 2 s as well.

**Cost.** A connection a second for each Redis feed and each Redis source, and a DNS query a second for each name.

**Test.** `NameWatchTest`, and Redis's `FailoverTest`, where `anOldPrimaryIsNotReadWhileOurAddressStillLeadsToIt` is expected to fail.
