# Servers that joined while no relay ran reset a feed

**Found by** a model-run test of the route, on real processes.

**Showed as** 23 to 630 fetches of a backend's 300 unchanged keys, when five servers joined two that stood in for six Redis feeds.

**Cause.** A feed's list had only the stand-ins that ranked best at that moment. Two newcomers could replace both, and they opened the feed after the reader's position. The old stand-ins were still reading, but nobody asked them.

**Fix.** The stand-in that last served stays at the end of the list, until it has not served for 2 s. It also keeps its feed open while it is asked, since servers that join in waves can outrun the 10 s for which it lingered.

**Cost.** An outranked stand-in may read for a few seconds more, or for as long as no better one can.

**Test.** `StandInsTest.serversThatJoinWhileNoRelayRunsCostNoHit`.
