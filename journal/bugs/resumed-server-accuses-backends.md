# A resumed server makes healthy backends look faulty

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** five "is failing" alarms and five silent feeds after one server had been paused for 16 s. None named the server.

**Cause.** The controller sums failures and takes the oldest feed age over all servers, so it cannot tell one server's trouble from a
backend's.

**Open.** Nothing has been tried. The observation would have to say how many servers share a fault.

**Test.** `LostServerTest.aResumedServerAccusesNoBackend`, which is expected to fail. It shows the silent feeds.
