# A marker that no other slot can see

## The problem

A replication feed shows that it is up to date by writing a marker and reading the stream up to it. The marker was a committed logical message, and [that stopped a user's Debezium](bugs/markers-stop-users-debezium.md).

The marker had three jobs. Its commit flushed earlier commits that had not waited for the disk. Its arrival ended the round. And since every relay saw every relay's markers, [a position showed which history it was from](bugs/pg-snapshot-keeps-epoch.md).

## Options

Only the last was built. The others were ruled out by reasoning.

| option | why not |
| --- | --- |
| Refuse to start beside another slot until the user consents | It refuses an ordinary set-up, and a slot on a standby cannot be seen. |
| A row in a table of ours | It needs DDL and a grant, and a publication of all tables would send it to subscribers that lack the table. |
| No write: wait until the stream reaches the end of the log | A commit that did not wait for the disk is not flushed for up to three times `wal_writer_delay`. A transaction that only takes an id does not flush it either. |
| Commit the message only while no other slot exists | That is two mechanisms, and from PostgreSQL 16 nothing proves that no standby has a slot. |
| Tell the other relays of each round by `NOTIFY` | It takes a lock that the app's own notifications wait for, and a paused listener fills their queue. |
| **A message in a subtransaction that is rolled back** | The transaction has written to the log, so its commit flushes. No slot gets the message. |

The round now ends when a keepalive, or a later commit, has passed the place that the message was given. A relay asks for a keepalive every 20 ms while it waits, since a busy sender gives none unasked.

## Telling histories apart

Relays no longer see each other's markers. A round's offset now holds the server's time in tenths of a second, modulo 512, in offsets that the marker's own 128 bytes reserve. A relay admits another's position only if that time fits between its own two rounds around it. By count, about one position in 128 from another history passes.

A relay that resumes its own slot must be replayed its last commit if the slot is before that, and no commit that its log lacks.

## What it cost

- A relay knows nothing of the times before its first round. So a machine's snapshot goes unnoticed if slots last, and every relay is down from the snapshot's return until the log has passed the servers' positions. The markers used to show that. The manual already says to restart PostgreSQL after such a snapshot. Refusing those positions would empty the cache at each restart of a lone relay. `HistoryTest.aRelayThatStartsOnceTheLogHasPassedWhatWasUndoneVouchesForNoReaderOfIt` is expected to fail.
- A round takes two transaction ids, not one. An idle relay writes 3.3 KB of log a second for each backend, where it wrote 1.9 KB.
- A relay of 0.9.0 resets a server that comes to it from a newer relay, and the other way round.
