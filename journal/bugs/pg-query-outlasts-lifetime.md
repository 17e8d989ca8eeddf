# A query was still at work when its key was sent again

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** a query that ran on for seconds after its lifetime, having waited in PgBouncer's queue. One that caught its timeout ran on
with no end.

**Cause.** `statement_timeout` counts from when the statement starts, and PostgreSQL does not notice a closed connection while it works.

**Fix.** The connection is closed 100 ms after the lifetime, and `client_connection_check_interval` has the server see that within 100 ms
more. The key is sent again after 250 ms. That setting is used only on Linux, and a close cannot cross a cut network, where only the timeout
holds.

**Cost.** A database whose timeout arrives over a tenth of the lifetime and 100 ms late now loses that connection; it had 1 s.

**Test.** `LifetimeTest`.
