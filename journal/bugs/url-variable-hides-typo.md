# A new variable in a URL hid a mistake in the same source

**Found by** an independent, model-run test of the operator's tools. It was never released.

**Showed as** `tailblame_file_in_force` at 1 for a file with `conections`, from which the restart then exited with 2.

**Cause.** The [stand-in for a new variable](new-variable-hides-fatal-edit.md) is no URL, and `url` is read first, so the check of that
source ended there.

**Fix.** Each type gives an example of its URLs, which is parsed in the stand-in's place.

**Open.** A new variable in a field that is no URL or plain text, such as `connections`, still ends the check of its source. No fix was tried.

**Cost.** None.

**Test.** `FleetWatcherTest.aMistakeBesideANewVariableIsStillRefused`. `aMistakeAfterANewVariableThatIsNoUrlIsRefusedToo` is expected to
fail.
