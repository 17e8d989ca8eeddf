# How does a reader learn that a silent writer's write has ended?

## The problem

A Spring write that cannot carry its eviction warns the readers first, with [a hold](bugs/suspended-write-not-evicted.md) or [a flag](bugs/last-unsent-write-is-missed.md). If its writer then fell silent, readers waited a fixed time, dropped their entries once, and renewed again. A commit after that drop was missed: after 1.8 s for the flag, and 10 s for a hold. A bulk update whose pod is killed can run for minutes.

No number is long enough. But the database knows what it is still doing.

## Designs

| design | verdict |
| --- | --- |
| Wait longer | Not built. It moves the window, and costs hits after each crash. |
| Never renew after a hold that has no release | Not built. One crash would end caching until all instances restart, and a new reader would not know of the hold. |
| The writer keeps the flag until its commit | Not built. The flag is exclusive, so writers would queue. Readers cannot test a shared lock without taking each other for writers. It does nothing for a hold. |
| Renew nothing until all older transactions have ended | Not built. Each instance starts in doubt, so one backup or forgotten transaction would keep it from caching for hours. |
| **Renew, but list the older work, and drop again as each piece ends** | Built, as `Stragglers`. A feed vouches for nothing past the last look at that list, five times a second. A long transaction costs one drop. With nothing left to follow, there is no query. |

PostgreSQL shows every transaction's virtual id to any user, even before that transaction has written. MySQL and MariaDB show a plain user only its own statements, and no idle transaction. So there a writer that must show the flag first takes one of 512 named locks, and keeps it until its transaction has ended. Only such writes pay for that.

The writer's transaction is visible before the writer checks that the flag has been shown. Every reader lists the work after that, so the flag's cover no longer depends on how long a commit takes.

**A slip on the way.** The first version left the drop for a hold that had run out to the next look. The feed would have vouched for old entries for up to 0.2 s in between, so that drop also runs at once.

## Cost

A transaction that is open 3 s after an instance starts clears that instance's caches once more as it ends, whoever runs it. On a busy database, that is one more clearing 0.2 s after the first, and one for each slower transaction. This was not timed under load.

## What is left

These need a write in a suspended transaction's scope, and a writer that then sends no eviction, because it dies or stays cut off.

- **The statement reaches the database over 10 s after the last hold**, as when a partition heals and the writer then dies.
- **A procedure commits in steps.** PostgreSQL's last step is seen, if the reader has the writer's user. MySQL's later steps may not be.
- **MySQL or MariaDB hides the statement**, since the reader has another user, and no `PROCESS`.

No reader can mend the first alone. When the hold runs out, a database whose writer is dead looks the same as one whose writer is about to send that statement, perhaps on a session that does not exist yet. The reader must renew in the first case, or one crash ends caching for good. The statement then leaves no row, so the two cases still look the same.

So a cure must act on the statement's own session. A trigger or the binary log does, and that is `watch`. The other cure is to wrap the app's pool, and have each connection that is lent during a suspension take a session's lock and warn again. That is not built. It would add round trips to every `REQUIRES_NEW`, miss connections that were borrowed earlier, and leave locks behind in a pooler that shares sessions.

## Tests

`SlowWritesTest` has each case on real servers. `aStatementThatArrivesAfterItsSilentWritersHoldIsSeen` is expected to fail.
