# A server that ran alone was not told of drops that a stop had left out

**Found by** an independent, model-run test of the fixes to drops. It was never released.

**Showed as** 60 of 60 old values on a server that had started while no controller ran, after a change that the feed omitted. A peer had made 20,000 drops and restarted before the two met.

**Cause.** To [spare new servers](restarted-dropper-voids-newcomer.md), only one with a kept cache heeded drops that an earlier process had lost.

**Fix.** That rule is deleted. Any server that may have been fetching by the time of those drops gives up its entries.

**Left at the time.** The script then passed once and failed twice, with 8 and 12 old values: [what that server had handed out](lost-drops-undone-by-handover.md) stays.

**Cost.** The new server's bug is open again. It loses entries, and never gives a wrong value.

**Test.** `DropNewsTest.aServerThatRanAloneIsToldOfDropsThatTheDroppersStopLeftOut`.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
