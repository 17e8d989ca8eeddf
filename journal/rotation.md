# How does a secret change under an open source?

An edit of a source waited for a restart, so a rotated token failed every miss.

| option | why not |
| --- | --- |
| Open the backend again. | It empties that backend on every server at once. |
| Open a second source and feed, and hand over. | Redis keeps no history and a PostgreSQL feed takes a slot, so the two feeds must overlap as two relays do. That is a protocol, for a change of one string. |
| **Give the source a supplier**, which follows a file and the field's later edits. | Chosen. Nothing is opened again, so nothing can be lost. |

The first two were not built. A type says which fields are secrets by how it reads them, so plugins get the same. An HTTP token may select a tenant, so a secret that its type
puts in the dataset opens the backend afresh when it is edited. An edit that also changes anything else waits for the restart: a new URL's password must not go to the old URL.

A password cannot change at both ends at once. If ours changes first, logins fall back on the last that worked. If the database's does, open connections
[go on](failover-logins.md). `RotationTest` and `TlsTest` lose no entry either way.

A new user still takes a restart, since the user is part of the dataset. That leaves out schemes that alternate two users.
