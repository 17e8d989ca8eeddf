# A path that kept stalling was used again between its stalls

Found by a reading of the code. [The intake](../intake.md) replaced rests, and a server judges its intake by its own loop. So nothing covered a network path that stalls again and again, or a slow server of 0.9.0. One prompt pong made such a peer a home again, and each stall caught more pages.

An asker now gives the deepest cut, for 5 s, to a peer that has fallen silent five times in quick succession. That is a rest made of the intake's parts. The stand-ins ask the home for what they lack, so unlike a rest it does not have the home's keys fetched again.

Six simulated servers hold 3,000 keys, which one of them reads over a path that stalls for 30 ms in every 70.

| | pages held up: one cell; three | fetches: one cell; three |
| --- | --- | --- |
| Before | 149; 146 | 136; 6 |
| The cut alone | 37; 54 | 44; 15 |
| **With the asker never its own stand-in** | 3; 1 | 38; 5 |

The second row was a wrong guess. An asker that ranks next for a key stood in itself, and so asked the home by the very path that stalls.

**Cost.** An avoided home's keys make one more hop if their stand-in has no spare. A sound server that happens to stall five times in a row is avoided needlessly for 5 s. Neither was measured on many machines.

`LimpingServerTest.aPathThatKeepsStallingHoldsUpFewPagesAndAddsFewFetches` shows it.

A server of 0.9.0 is not avoided. It was at first, and a model-run test of a mixed fleet then had a p99 of 67 to 69 ms, against 23 to 30 ms, with about as many fetches. Stand-ins of 0.9.0 never ask the home, and the others wait long for it.
