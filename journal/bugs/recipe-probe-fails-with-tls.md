# The Kubernetes recipe's probe never passed with TLS

**Found by** an independent, model-run test of the operator's tools.

**Showed as** A readiness probe in plain HTTP, closed with no answer. The recipe also had no `--listen`, so no app outside the pod could reach the server.

**Cause.** The manual left both out.

**Fix.** The recipe gives the scheme, the port and the secret. Kubernetes itself was not run.

**Cost.** None.

**Test.** None: only the manual changed.
