# A server that started during a deploy accused a sound feed

**Found by** an independent, model-run check of a fleet's record. Every server logged that the feed omits changes, in 2 of 2 runs.

**Cause.** `Handovers` dated a handover from when this server first heard of it. To a server that heard late, the relay's rightful end of the wait looked early.

**Fix.** A server accuses the feed only if something vouches within 14 s of its last evidence from before the handover. If it cannot tell, it has the fleet wait, with no alert. A server that knew the old log waits for 19 s from when it last heard of the handover. A new server counts from when it first heard.

**Rejected.** Doing nothing when in doubt. The relay that vouches may have started during the deploy, and its answers look the same.

**Cost.** The false alarm is gone, but a late server still lengthens the wait by up to 15 s.

**Test.** `HandoversTest.aServerThatStartsDuringAHandoverWaitsItOutWithNoAlarm` and `aServerThatWasAwayAsAHandoverBeganWaitsWithNoAlarm` failed without the fix. Two older tests there expected an accusation from a server that had never seen the old log. They now show it that log first.
