# A new variable hid a mistake beside it

**Found by** an independent, model-run test of the fixes to the server. It was never released.

**Showed as** `pasword: ${STOCK_PASSWORD}` was logged as applied, with `tailblame_file_in_force` at 1. The restart that the log advised exited with 2.

**Cause.** The fix for [new variables](new-variable-blocks-edits.md) set the whole field aside before anything had read it.

**Fix.** Such an edit is first read whole, with a stand-in for each variable that is not set. A mistake refuses it, unless the mistake is in a stand-in.

**Cost.** A stand-in does not pass for a number or a path, though [a URL has its own](url-variable-hides-typo.md). What would be read after such a field, in its source or outside the sources, is not checked until the restart.

**Test.** `FleetWatcherTest.aMistakeBesideANewVariableIsStillRefused`.
