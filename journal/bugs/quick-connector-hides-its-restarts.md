# A connector that started quickly hid its later restarts

**Found by** `DebeziumTest.aConnectorThatIsEditedToLeaveWritesOutStopsTheFeed`, on 32 cores. It was never released.

**Cause.** A [trial](debezium-settings-hide-writes.md) came back before the feed had seen the new sender. The feed then watched an empty list of senders, and never tested the connector again.

**Fix.** A trial counts only once a later look has shown the same senders.

**Cost.** Two more trials after each restart.

**Test.** `ConnectorWatchTest.aTrialThatComesBackBeforeItsSenderIsSeenHidesNoLaterRestart`.
