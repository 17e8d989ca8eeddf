# A gRPC item's error was ignored if it had a status of its own

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 20 of 20 errors served as values, 30 s after a fault of 1 s.

**Cause.** A `google.rpc.Status` was renamed `status` for the rules, but only if that name was free and no condition named the field.

**Fix.** The rules are rewritten for the schema instead. `RpcStatuses` finds every field of that type, repeated or up to three messages deep, and the standard tests each.

**Cost.** None measured.

**Test.** `RpcStatusesTest.everyStatusIsJudgedWhateverItIsCalled`.
