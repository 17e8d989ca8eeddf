# `up --directory` overwrote the operator's own fleet file

**Found by** an independent, model-run test of the operator's tools. `up --directory .` replaced a `fleet.yaml` there, and a server that ran from that file lost its backends.

**Cause.** `ProcessFleet` wrote its own file under that name without looking.

**Fix.** `up` refuses a directory that has a `fleet.yaml` but no folder of an earlier `up`, before it writes anything. The test is `RealProcessesTest.upLeavesAFleetFileThatItDidNotWrite`.

**Cost.** None.
