# A relay never asked a plugin's feed what it disowns

**Found by** a model-run test of the embedded API.

**Showed.** 20 of 20 values that a restore had undone were served.

**Cause.** `AppFeed` did not pass `disowns` on. `NamedLogs` passed on neither that nor `of`.

**Fix.** Wrappers implement `ForwardingFeed`, and `NamedLogs` asks each log about its own part.

**Cost.** None.

**Test.** `LoaderFeedsTest.aRelayHearsWhatAFeedThatMayBlockDisowns`, `NamedLogsTest`, and `ForwardingTest`, which fails if a new method is not passed on.
