# Slow or distant peers passed for a full link

Found by a tester, on three zones of one server each, 55 ms apart, with no limit of rate. After one burst, a server refused 868 of 1,832 pages as "link is full", with no sign of an end. On crowded cores it refused up to 64 pages on loopback, and logged a link of 10 Mbit/s.

`Inflow` took bytes owed over bytes arriving for the link's queue. That is the round trip, whatever causes it. Any trip of over 30 ms renewed the limit, and the refusals held down the rate that set it.

A limit now needs a queue that has grown while the link had no lull. It is lifted if asking for less idles the link and leaves answers as late, and the shortest round trip is not counted as queue. The same run refuses no page.

`SlowPeersTest` shows it. Peers that all work through growing queues at a steady pace have no lulls, and needed [a clock in replies](../one-way-delays.md). [Full links](../full-links.md#telling-a-full-link-from-slow-peers) has what was tried, and what it cost.
