# A relay that saw a deploy late failed the new process's answers

**Found by** the audit, whose `CONTAINED` line broke 116 times.

**Showed as** failed lookups, for up to 15 s after a deploy of an HTTP service, on a server that changed relay.

**Cause.** While a relay waits out a deploy, its feed stands at a position that is in no log. A server took that to end whichever log it had been following. If it had already followed the new log through another relay, it refused the new process's answers as old ones.

**Fix.** That position's offset now names the log that has ended, so a server need not guess.

**Cost.** Behind a relay of 0.6.0, which names no log, the old process's answers are not refused until the handover ends. Nothing is renewed in that time.

**Test.** `LateRelayTest`.
