# Installing over an earlier release mixed their jars

**Found by** an independent, model-run test of the operator's tools.

**Showed as** `NoSuchMethodError` at every start, after the manual's `tar` command was run over 0.4.0.

**Cause.** The launcher took every jar in `lib/`, and jars have their versions in their names.

**Fix.** Each build's jars have a directory of their own, and `lib/current` names it. An earlier launcher does not see them, so going back works too.

**Cost.** Earlier releases' jars stay on disk until they are deleted.

**Test.** `scripts/test-archive`.
