# A late home that restarted left its old values on another server

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 30 to 40 old values of 200, for good, on a server that had heard the drops at once. The feed had omitted the writes.

**Cause.** That server took old values from a home that had yet to hear. A drop is [repeated](stalled-link-undoes-drop.md) only for keys that the late
home says it holds, and one that has restarted names none.

**Fix.** When a serving peer says that it is leaving, or turns out to have restarted, the drops that it was late to hear are noted. Once it serves again, those of the keys that it
is a home to are repeated. Drops made after it said that it was leaving are not, so a deploy repeats none.

**Left at the time.** A late home that never comes back has no keys to go by. To the dropping server it looks like one that crashed before the drops, and repeating every drop for each of those
[is a burst of fetches](paused-peer-repeats-all-drops.md). Nor is a drop repeated if it was made during the home's handover, or if its key has other homes after the restart.

**Cost.** When a crashed server returns, its keys that were dropped meanwhile are fetched once more: 1,435 of 3,000 dropped keys in a cell of four, against 2. The share falls as a cell grows.

**Test.** `DropNewsTest.whatALateHomeHandedOutIsTakenBackThoughItRestarts` and `whatALateHomeHandedOutIsTakenBackThoughItReturnsWithItsMemory`. `aRestartRepeatsNoDropOrAfterACrashOnlyThoseOfItsOwnKeys` bounds the cost.
`whatALateHomeHandedOutIsTakenBackThoughItNeverReturns` is expected to fail.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
