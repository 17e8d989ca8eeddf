# A relay became PostgreSQL's synchronous standby

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** commits that took 6 to 30 s with a healthy standby, under `synchronous_standby_names = '*'`. With the standby stopped, the
relay alone acknowledged an order, which was gone after the failover.

**Cause.** A reader moves its slot by reporting a flush position, which is also how a standby acknowledges commits. PostgreSQL counts any
sender whose name matches and whose last report has such a position (`SyncRepGetCandidateStandbys`).

**Fix.** Three layers. `WalStream` takes each flush position back in the same packet, so a relay that is idle or paused has none, whatever
the setting becomes. `Confirmations` reads the setting before each report, and where it could match, nothing is reported: the slot is moved
by SQL between two streams. And a position is used only once every transaction that could have committed before it has ended, so a report
that races a reload releases no commit.

**Tried and failed.** Stopping the stream and starting it again on one connection: the server ends a second logical stream at once, so a
temporary slot must be copied to a new connection. The SQL decoding functions were weighed and not built. Each call reads the log again from
the slot's restart point, which moves about every 15 s and not at all while a transaction is open, and a feed would call ten times a second.

**Cost.** Only where the setting has `*` or the relay's name: every 15 to 20 s the relay opens a new stream, which briefly takes a spare
slot and sender, and PostgreSQL reads some log again while the feed waits. At 6 MB of log a second, on two busy cores,
the evidence then aged to 1.2 s, against 0.7 s between moves. If no spare is
free five times running, the feed starts afresh. The slot now trails by 5 to 10 s, not 5.

**Test.** `SynchronousStandbyTest`, on versions 15 and 18.
