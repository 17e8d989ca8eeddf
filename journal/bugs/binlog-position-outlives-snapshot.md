# A position in the binary log outlived a machine's snapshot

**Found by** reasoning, while the feed was designed. It was never released.

**Cause.** A machine that goes back to a snapshot with its memory keeps its server's run, and so the feed's epoch. It then writes other transactions in the same places. A reader that was running checked its last event. A reader that started afterwards had nothing to check, so a server whose old position fell at the end of a new transaction kept the values that the snapshot undid.

**Fix.** The offset now *is* the thing to check: the place at which the last event begins, and 13 bits of that event's hash. That replaces the reader's private memory of its last event.

- To resume or go back, a reader asks for the log from that place, and compares the first event.
- A running reader remembers the offset of each transaction that it has passed, since another relay's round may have ended there. It resets a server whose offset it never saw.

An earlier try put the hash beside the *end* of the event. That was dropped, since a reader could not find the event from its end. Naming the start removes that problem for every position but a new reader's first:

| how a new reader finds the last event | used when |
| --- | --- |
| From where the log ended a few queries earlier | The server is busy. |
| From the start of the file | The file is under 1 MB, which includes an idle server's fresh file. |
| By the length of a commit, checked against the event's type, length and end | The server is idle. |
| From the start of a long file, up to 1 GB | The server is idle, and its last event is DDL or a compressed transaction. |

| other designs | why not |
| --- | --- |
| A first position with no hash | No other reader could check it, so every restart of a relay on an idle server would reset. |
| The time of the position, compared with the events' times | The clock goes back with the memory, and a session can set its events' time. |
| A random mark in the server's memory | A lock goes with its connection. A made-up statement digest stays, but fills the user's table of digests. |
| Positions only at transactions that change a watched key, which need no list | A new reader's first position is not such a place. |

**A second hole** turned up on the way. If the snapshot is *after* a server's position, the log up to that position is intact. A write that was fetched while no reader ran, and then undone, is named by nothing. So the binary log now has the rule of PostgreSQL's separate change table: what is fetched once the feed's evidence is 2 s old is not renewed.

**Assumed.** That leaves a write that is fetched within 2 s of the feed's last look, and undone before its next, when the feed has read nothing since the snapshot. The server is then bit for bit what it would have been with no such write, and the feed has seen nothing else. One rewritten event in 8,192 also has the same hash.

**Cost.** Eight bytes for each transaction of the last two to four minutes, up to 8 MB a feed. A server that changes relay is reset if its position is older than that list: two minutes or 32,768 transactions, whichever is more, but at most half a million. The entries are dropped once in 65,536 files, and when a file passes 4 GB. A key that is read in an outage of the feed is fetched once more after it.

**Tests.** `BinlogResumeTest.aReaderIsResetIfItsPlaceWasWrittenAgainWhileNoFeedRan` was expected to fail. Also `aFeedThatHasReadPastAPlaceResetsAReaderThatSawAnotherEventThere`, `feedsThatStartOnAnIdleServerAgreeWithOneThatWasRunning`, `aReaderMovesBetweenFeedsWhoseRoundsEndAtDifferentCommits` and `UnwatchedFetchesTest.theBinaryLogDoesNotRenewWhatWasFetchedInItsOutage`.
