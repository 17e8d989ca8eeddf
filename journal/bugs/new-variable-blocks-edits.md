# An edit that named a new variable blocked all later edits

**Found by** reading the code, in a model-run review of the server.

**Showed as** `second_secret: ${NEW}`, the first step of changing the secret, was refused by every running process. No later edit applied, and `tailblame_file_in_force` was 0.

**Cause.** Each edit was read whole, with the environment that the process had started with.

**Fix.** A field that names a variable which the process lacks keeps its value until the restart, and the rest applies. A new backend that does is left out, and that alone raises the alert.

**Cost.** A misspelt variable in an edit now gives a warning in the log and no alert: a process cannot know its next start's environment.

**Test.** `FleetWatcherTest`.
