# A late reply from a service's old process failed every fetch for 15 s

**Found by** the [audit](../audit-of-0.10.0.md)'s `faults`, with about 18,000 cases of `CONTAINED` and 236 of `LEFT_OUT`.

**Showed as** lookups that failed with "the answer is from position 2:360700, which does not cover the feed's 999999999999999997:2". They began as a relay's link to the service healed, 1.3 s after the service had taken a new epoch, and went on until the handover ended.

**Cause.** Polls overlap. The relay read the new log's reply first, and then one that the old log had given earlier. It took every change of epoch to end the log that it was following, so it told servers that the new log had ended. They refused the new process's answers, and would have taken the old one's. A slow last reply from a process that is being replaced does the same. 0.9.0 has the same code.

**Fix.** A poll that was sent before the feed began to follow a log cannot show that this log has ended. Its reply still starts the 15 s wait afresh, since the old process was alive. If that poll in fact reached a newer log, the next poll shows it.

**Cost.** None.

**Test.** `DeployTest.aLateReplyFromTheOldProcessDoesNotEndTheNewLog`, in `sources/http`.
