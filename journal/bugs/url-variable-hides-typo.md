# A new variable in a URL hid a mistake in the same source

**Found by** an independent, model-run test of the operator's tools. It was never released.

**Showed as** `tailblame_file_in_force` at 1 for a file with `conections`, from which the restart then exited with 2.

**Cause.** The [stand-in for a new variable](new-variable-hides-fatal-edit.md) is no URL, and `url` is read first, so the check of that
source ended there.

**Fix.** Each type gives an example of its URLs, which is parsed in the stand-in's place.

A number is taken to be the least that its field allows.

**Open.** A new variable in a choice, a flag or a duration still ends the check of its source. Its value can decide which other fields are allowed, so a guess could refuse a good edit.

**Cost.** None.

**Test.** `FleetWatcherTest.aMistakeBesideANewVariableIsStillRefused` and `aMistakeAfterANewVariableThatIsNoUrlIsRefusedToo`. `aMistakeAfterANewVariableInAChoiceIsRefusedToo` is expected to fail.
