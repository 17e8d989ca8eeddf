# A Redis user without `+info` made a fresh read of the old primary

A fresh read waits for a new login, and compares the server that it reaches with its own connection's. Without `INFO` both have an empty name, so they always matched.
Such a user's fresh read now uses a connection that is opened for it.

**Cost.** None: the login that was made only to compare is now used for the read.
