# A long page missed a drop that was held up on its way from 0.9.0

**Found by** a reading of the code.

**Cause.** Such a frame echoes no clock, so its drop was taken to have spent 250 ms on the wire. After a cut of 0.9 s, a page that had just taken the old value could reply 2.4 s after the drop.

**Fix.** The frames and pings of 0.9.0 carry their sender's clock. `Lag` keeps the least that this server's clock was ahead of those lately, and a frame's excess over that is added to its drops' age. A process's first frame counts as held up for the whole 2 s.

| option | verdict |
| --- | --- |
| Fail a long page on any such drop of its keys | Rejected on paper. Hot keys that are dropped all the time would fail pages for the whole upgrade. |
| Date the drop itself earlier | Rejected on paper. A sender that had been suspended would seem to have dropped the key before it did, and values from in between would be kept. So only the start of the drop's span moves. |

**Cost.** For 20 s after a server of 0.9.0 wakes from a suspend, its drops fail the long pages that hold their keys.

**Test.** `DropFailoverTest.aLongPageHeedsADropThatWasHeldUpOnItsWayFromTheLastRelease`.
