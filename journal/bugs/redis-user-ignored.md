# A Redis user with no password was ignored

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** a server logged in as `default`, which served a key that the configured user was denied.

**Cause.** Jedis does not log in if it has no password.

**Fix.** It is given an empty one, which a `nopass` user takes.

**Cost.** A file that names a user and leaves out the password that it needs now gets `WRONGPASS`.

**Test.** `FetchFaultsTest.aUserWithNoPasswordLogsIn`.
