# Stops and warm-ups logged `RejectedExecutionException`

Found in the logs of testers' fleets. Nothing failed, but each was a warning or an error with a stack trace. There were two causes.

- "Failed to register an accepted channel", mostly as a warm-up ended. A rehearsal leaves its ports for its event loops to close. A loop that is shutting down still accepts, and then cannot take the socket. `Network.close` now closes every listening socket first, and lets the loops take what has been accepted.
- "Failed to submit a listener notification task", when a controller stopped while a question was waiting for servers. The answer came after the HTTP port's loop had ended. It is now dropped if its connection has closed.

`QuietStopTest` shows both.
