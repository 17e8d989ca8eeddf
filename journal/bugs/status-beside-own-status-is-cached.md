# A gRPC item's error was ignored if it had a status of its own

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 20 of 20 errors served as values, 30 s after a fault of 1 s.

**Cause.** A `google.rpc.Status` was renamed `status` for the rules, but only if that name was free and no condition named the field.

**Fix.** The rules are rewritten for the schema instead. `RpcStatuses` finds every field of that type, and the standard tests each that is at the top.

The first version also let the standard test deeper ones, and lists of them beside the items. An independent, model-run test then had 20 of 20 tasks "not found" because their last attempt had code 5, and 200 good keys failed by one bad id. Those statuses now only make a value doubtful. The same test found that a map of statuses beside the items was not read at all, so an outage gave "not found". It now counts as a list does.

**Cost.** None measured.

**Test.** `RpcStatusesTest.everyStatusIsJudgedWhateverItIsCalled`.
