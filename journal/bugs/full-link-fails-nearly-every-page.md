# A full link failed nearly every page

Found in [a run on twelve machines](../large-failures-at-scale.md#true-size), and then shown by a tester with `tc`. A link that carried 147 pages a second was offered 185, and served 24.

The link's queue outlasted the patience with peers. So each peer was called silent, and each value was sought again over the same link. No page was ever refused.

`Inflow` now measures the queue, excuses peers for it, and lets whole pages in only as fast as answers arrive. The same run serves 141 to 155. `FullLinkTest` and `CapacityTest` show it, and [Full links](../full-links.md) has the design and what is still missed.
