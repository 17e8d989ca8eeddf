# Keeping two fleets apart by default

Staging shared production's secret and cell name, and took a stopped server's address. 89 of 200 production reads got staging's value.
The handshake proved the secret and nothing else. A `fleet` name settles it, but only for those who set one, so the question was what
an unnamed fleet can know about itself.

| option | verdict |
| --- | --- |
| Require a name | Safe, but it stops every existing fleet, and a copied file copies the name. |
| A hash of the `controllers` list | The first plan. Our own audit and chaos runs refute it: each server reaches the controllers through its own tunnel, so no two lists agree. It also misses two namespaces that both write `controllers:7400`. |
| The addresses that the list resolves to | Tells namespaces apart, but not a controller that took over an address. Added later as a second test: see below. |
| A random id that the first controller mints and servers carry | Controllers have no disk and never talk, so two mint two. A new staging controller is also adopted by whichever servers redial first, and those are production's. Not built. |
| A hash of the backends | Every edit would split the fleet, and embedded servers have none to hash. |
| **The controllers that a server has reached, and otherwise the lists** | Chosen. |

Each controller process has a random number, and a server keeps the last 64 that it met. Two servers that have met one in common are of one fleet, whatever
addresses they used. A server that has met none is judged by its list, so that one restarted with every controller down is still taken back. In that
window two namespaces look alike, so a link is judged again, before its next frame, whenever its own end learns more.

Links to controllers and relays have only the lists to go on. A controller needs equal lists, since staging's `[A]` overlaps production's `[A, B]`, and a
server can do without policies while a list is edited. A relay needs only an overlap, since losing feeds multiplies the backends' load, and positions
already keep a foreign feed of a built-in source from renewing anything. Both ends also send the listener's address as they see it. If those differ there is a tunnel, and
the lists are not compared.

The first version identified a server as it joined, which was after its link to the relay had opened. `TwoFleetsTest` caught that.

That window never closed for a staging fleet that ran no controller, or for two cells with only seeds. On two processes with one file and different hosts files,
production read staging's values. We had ruled out resolved addresses for needing DNS in each handshake, which was wrong: a server can resolve its list every 2 s, as
its dialers do, and put the hashes in its hello. Equal lists now also need a machine in common. The other way to close the window, pooling only once a controller has been
reached, would have cost every fleet its pool for a server restarted while controllers are down. This costs that only where their name then resolves to nothing.

What remains needs a name: two fleets that list the very same machines, which by every sign are one, and a controller or relay
taken over behind a tunnel. Spot checks do not see a merged fleet, since a value from another feed's epoch is never renewed. The new fields follow the old hello, which 0.4.0 ignores but signs, so it linked, unjudged.
A server with nothing to be known by, and a named fleet beside an unnamed one, were [closed later](bugs/known-R1.md).
