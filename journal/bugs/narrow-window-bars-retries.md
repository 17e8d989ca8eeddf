# A narrow fetch window barred retries for minutes

In the audit, healthy servers timed out 13 to 23 lookups just after another server was cut off from the primary.

Twenty such cuts, alone or beside a relay's fault, failed none. Twelve cuts that each followed another kind of fault failed 138, and a log of each overdue miss showed why.
A stall of the database had narrowed each server's fetch window. The window stays finite for as long as lost entries are being fetched again, which took the rest of the run.
A server with a finite window took the backend to be overloaded, and retried no overdue miss, though its fetches took 4 to 18 ms and the window had room for 16 to 76 more.

Now only the controller's budget bars a retry. The window still limits retries, as it does every fetch.
The same run then failed no lookup at a cut. Three timed out on one server a second after its feed came back, which was not traced.

The replica was a wrong guess. It probably only lengthens the trouble, since its answers keep the cut-off home from seeming to ail.

**Cost.** While entries are being fetched again, a server whose own fetches are quick may make a second fetch of an overdue key, as it does at any other time.
