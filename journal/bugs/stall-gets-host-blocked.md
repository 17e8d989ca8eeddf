# A stalled MySQL blocked the app's machine as it woke

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** After a pause of 60 s under ten backends, the app's own logins got error 1129.

**Cause.** Each login was abandoned after 2 s, and MySQL then counted it as broken.

**Fix.** `LoginGate` leaves late logins open to finish, and starts few.

**What failed.** Keeping the driver's `connectTimeout`. The driver checks it between the steps of a handshake, and broke off every late login.

**Test.** `LoginGateTest.loginsThatAStalledServerLeavesUnansweredAreFewAndFinishLater`.

**Cost and limits.** A thread for each login. A failover after a long stall is seen up to a quarter of that stall later.
