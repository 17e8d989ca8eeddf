# A retry never left its zone

Found by a tester. With one server in each of three zones, 31 of 90 lookups failed when their first fetch's connection broke. A zone that had lost its route to a backend failed 37% of its misses.

A retry looked for a peer only in its own cell. And an ailing server took an ailing home in its own zone as a sign that the backend was at fault.

A retry now goes to the best-ranked server of another zone, if there is one. An ailing server also sends one there for each key whose fleet home is in its own zone. A fresh read's second fetch had the same limit, and now goes down the fleet's ranking after the cell's.
The same run fails none of 90. `RetryAcrossZonesTest` shows each case.
