# An outage's warning was learned as a success

**Found by** an independent, model-run test of the clients and connectors. A service said `"degraded": true` in every reply while one shard was down. 80 of 80 existing keys got nil, and a feed still renewed 60 of them 15 s after the outage.

**Cause.** A full reply from the healthy shard taught `ReplyHabits` the warning, and habits were consulted before words.

**Fix.** A usual word for an error counts whatever full replies have had. And no member but a status, a count or a zero lets an absence be renewed, since a server that starts during an outage learns its report as a habit.

**Cost.** Beside a fixed member such as `"object": "list"`, absent keys are fetched again every 2 s, as they already were beside a request's id. A healthy service whose every reply has a word for an error fails its absent keys. `failover` and `allow_partial` are not such words.

**Test.** `AbsentKeysTest.aUsualWordForAnErrorIsNotLearnedThoughFullRepliesHaveIt` and `noAbsenceIsRenewedBesideAMemberThatOnlyLaterFullRepliesHave` failed without the fix.
