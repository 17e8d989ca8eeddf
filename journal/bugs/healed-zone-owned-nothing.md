# A zone that had only been cut off owned no keys for a minute

**Seen** on forty machines. A split between zones healed at 502 s, and another zone was lost at 530 s. Of the 14 windows that followed, 8 to 13 were over the goal.
I had put that down to backends with too few workers. But each zone's fetches of `ads` showed that one zone was doing all the work:

| fetches a second | the zone that was lost | the zone that had been cut off | the third |
| --- | --- | --- | --- |
| Before the split | 11,505 | 11,750 | 11,733 |
| After it | 15,752 | 0 | 15,862 |
| After the loss | 0 | 33 | 34,570 |

**Cause.** `CellPlan` took any zone that came back for an empty one, and gave it no keys for a minute. So the fleet had lost two thirds of its memory, and not one third.

**Fix.** The plan remembers each server's run for ten minutes. A zone in which any server has not restarted keeps its age. `CellPlanTest.aZoneThatWasOnlyCutOffOwnsItsKeysAgainAtOnce` holds that.

**Cost.** A controller copies one map of its servers every 5 s. A zone that was cut off from its feeds too, for longer than they can replay, comes back empty and yet owns its keys at once.
