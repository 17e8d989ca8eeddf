# The manual's HAProxy lines cut pages at each stop

**Found by** a model-run test of pages over HTTP.

**Showed as** Two clean stops cut 10 pages of sparse clients.

**Cause.** A stopping server failed `/ready` as a faulty one does. HAProxy then cut its sessions after 2 to 3 s, while it was still serving them.

**Fix.** `/ready` answers 404 at a stop, and the manual has `http-check disable-on-404`. A longer `fall` would have left a frozen server in use for longer.

**Cost.** Existing set-ups must add that line.

**Test.** `ManualsBalancerTest`, which runs the manual's own lines.
