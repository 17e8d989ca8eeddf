# A new primary that refused logins hid the failover

**Showed as** 195 of 195 reads stale, behind a balancer whose new Redis was full. PostgreSQL, and logins that hung, did the same.

**Cause.** `Lookout` took a failed login for "no move".

**Fix.** Only a login that succeeds counts, or one whose refusal the open connection's own server has counted.

**Cost.** Lookups fail while logins hang or are refused uncounted. A Redis user without `+info` can count nothing, and its values last 890 ms, not 990. [The journal](../failover-logins.md) has the figures, and what is still open.

**Test.** `FailoverTest.aNewPrimaryThatRefusesLoginsDoesNotHideTheMove`, for each database.
