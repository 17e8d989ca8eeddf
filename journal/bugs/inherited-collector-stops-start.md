# A collector named in the environment stopped every start

**Found by** an independent, model-run test of common deployments.

**Showed as** "Multiple garbage collectors selected", with `-XX:+UseSerialGC` in `JAVA_TOOL_OPTIONS`.

**Cause.** The launcher named a collector, and [withdrew it](zgc-option-breaks-status.md) only for one in `TAILBLAME_JAVA_OPTS`. The JVM also reads three variables of its own, and files that they name.

**Fix.** The launcher no longer looks for a collector, and names none: `-XX:+AlwaysActAsServerClassMachine` makes G1 the default on a machine of any size. `simulate` wants the parallel
collector, so it asks the JVM whether it would start with that. An inherited `-Xms` above the server's `-Xmx` stopped a start in the same way, and `-Xms0` now undoes it.

**Cost.** `simulate` starts one more JVM, for `-version`.

**Test.** `LauncherTest`.
