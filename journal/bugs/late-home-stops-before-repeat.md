# A late home that restarted left its old values on another server

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 30 to 40 old values of 200, for good, on a server that had heard the drops at once. The feed had omitted the writes.

**Cause.** That server took old values from a home that had yet to hear. A drop is [repeated](stalled-link-undoes-drop.md) only for keys that the late
home says it holds, and one that has restarted names none.

**Open.** No fix has been tried. Repeating every late drop would close it, and [costs a burst of fetches](paused-peer-repeats-all-drops.md).

**Test.** `DropNewsTest.whatALateHomeHandedOutIsTakenBackThoughItRestarts` is expected to fail.
