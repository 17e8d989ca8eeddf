# The check for a failover prolonged a PostgreSQL stall

**Found by** a model-run test of ten servers that shared two cores with PostgreSQL. After its postmaster had been stopped for 6 s, every page failed for 20 s more. The cache held up to 124 sessions in place of 32, and up to 87 of them were asleep.

**Cause.** A slow login is followed by [a knock](../failover-logins.md#a-distant-primary), which is meant for a distant primary. At an overloaded server each knock holds a session for up to a second, and costs one more process. It also comes too late to be of use.

**Fix.** Such knocks overlap only while they are being heard.

**Left.** In one more run of that fleet, the sessions peaked at 52, with 16 asleep. Every page still failed for 13 s after the stall. The logins that wait for the postmaster are not limited by this fix.

**Test.** `FailoverTest.aServerThatIsSlowToAcceptGetsOneKnockAtATime`, which had five sessions asleep without the fix.
