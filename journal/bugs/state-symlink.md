# A state directory that is a link stopped a server on Java 17.0.11

**Found by** an independent, model-run test of the operator's tools.

**Showed as** Exit code 2 with `FileAlreadyExistsException`, in the layout that the systemd unit makes.

**Cause.** Older releases of Java 17 refuse to create a directory whose path is a link to one.

**Fix.** The directory is made only if it is not there.

**Cost.** None.

**Test.** `LinkedStateTest`. It failed without the fix on 17.0.11; on 17.0.15 it cannot.
