# A home sent a copy of a value for each page that waited for it

Found by a tester. Four servers sent 73 MB for each new key of 500 KB, and up to 100 pages timed out on links of 1 Gbit/s.

Fetches were coalesced, but asks were not. Each miss sent its own ask, and the home answered each with its own copy.

A miss now follows its server's outstanding ask for the key, and tests the answer's evidence against its own need. The same run sends 1.5 MB, and no page fails. `NeedlessTrafficTest` shows the bug, and `SharedAsksTest` the misses that must not follow, or must ask again.

A backend with a deadline of over a second and no current feed still gets an ask for each miss, since a fetch in flight may be too old for a later one.
