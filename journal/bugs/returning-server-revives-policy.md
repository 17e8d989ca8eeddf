# One server's old policy came into force on the whole fleet

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** a healthy server's 1,500 entries falling to 102 when another returned with a policy from an earlier fleet. The audit also once
saw a server run a replaced leader's policy over its successor's.

**Cause.** A controller took the highest version that any server reported as the split in force, and a standby passed it on. A replaced
leader also goes on counting for some seconds, so its late directives could outnumber its successor's.

**Fix.** A reported version now says only how high the next must be. A leader goes on from its own allocation, and issues it again above
whatever a server brings back. A new leader issues under its own name at once, and a standby passes on only the leader's policies. A server
takes no other controller's policy while the issuer of its own is seen leading.

**Cost.** One more policy at each takeover. A server that heard the old leader later than the rest may take its successor's policy a round
late.

**Test.** `OldPolicyTest`. The audit's single failure was not traced; `thoseThatAReplacedLeaderSentArriveLateAndAreIgnored` shows one way to
it.
