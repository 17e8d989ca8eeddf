# The dashboard's timeline omitted some servers' starts

**Found by** a model-run test of the dashboard.

**Showed as** servers that ran, and had no entry.

**Cause.** There were three. A controller discarded changes while it was listening, since every server is new to a controller that has just started. But it also listens after a pause, and whenever it hears no server. The timeline joined a server's restarts that came within 10 s. And the dashboard polled for rounds, so it could skip one, as `bench --html` could.

**Fix.** A server numbers its reports even while no controller takes them, so the number shows its age. It has started if it is younger than the controller, whatever that one's role. Each event is its own entry. A controller passes each round to its dashboard, and `bench` polls every 0.4 s.

**Cost.** A server of 0.9.0 that has never reached a controller is shown as starting when it first does. A server that stops and starts within one round shows only the start.

**Test.** `LogsTest.serversThatStartWithTheirControllerAreOnTheTimeline`, and the three after it. The skipped round was read in the code, and has no test.

**A bug in the fix.** A model-run test found that two servers with one id put a false restart on the timeline each second. A report from the run that was last replaced is no longer taken for a restart: `RosterTest`.
