# `status` did not say which server lacked a backend

**Found by** an independent, model-run test of the operator's tools.

**Showed as** an alarm that a third of pages failed, with no server, backend or error named.

**Cause.** Servers were named only for a backend's failures.

**Fix.** A notice names the servers whose pages fail with no backend to blame, and the three things that cause that. Reports do not say which it is.

**Cost.** None.

**Test.** `LostServerTest.aServerThatLacksABackendIsNamed`.
