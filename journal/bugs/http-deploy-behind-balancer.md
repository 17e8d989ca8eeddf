# A deploy behind a balancer left the feed on the old process

**Found by** an independent, model-run test of the promises.

**Showed as** 230 of 937 reads stale, for up to 7.5 s, when a service with its log in memory was replaced behind a TCP balancer.

**Cause.** The feed kept a connection for up to 10 s. The draining process answered "no changes" on it while the new process took the writes.

**Fix.** Every poll goes on a connection that is dialled after the poll is asked for. That alone opens two twins, so both are closed with it:

- A writer may still hold a connection to the *old* process, whose log nobody would then read. So the connection of the poll before is kept. While it still answers in the old epoch,
  the feed stands in an epoch of its own and vouches for nothing. The old process is left once it closes, or once its log has stood still for 60 s.
  The first fix renewed entries from then on. But a process that shuts down as Go's or Node's does closes its idle connections and finishes its running writes: 260 of 6,988 reads were stale. Behind nginx, where the old process cannot be watched, 247 of 6,792 were.
  So the feed waits 15 s more after any change of epoch.
- Fetches may stay on an old process that has its own copy of the data. So a source retires its connections whenever its feed changes epoch.

Two simpler designs were rejected on paper. A reset at the new log's position is invisible to a relay's readers that are already there. Failing the polls until the old process ends tells the source nothing,
and after a rollback would renew entries over the writes that the new process took.

**Cost.** A connection, and with TLS a handshake, for each poll: ten a second from a relay, or four from a server with no relay. The extra round trip ages the evidence: with a 1.5 s deadline and a service 150 ms away, hits fell from 96% to 55% in one run. At 80 ms away they did not fall. During a drain, and for 15 s after it or after any restart that loses the log, entries last under 2 s.
If new connections reach both processes in turn, that goes on for 15 s to 5 minutes after. A write that the old process finishes later still is found only by spot checks.

**Test.** `DeployTest`. `DistantFeedTest` shows the cost, and is expected to fail.
