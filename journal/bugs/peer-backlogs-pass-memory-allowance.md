# Peers' backlogs took a home past its allowance of memory

Found by a tester. In a fleet of forty, a home on a link of 1 Gbit/s went to 1,950 MB beyond its cache, where the manual allows 1,536.

Each peer could have a backlog of 16 MB, and more in values under 16 KB. Nothing bounded the sum, and [a copy for each waiting page](home-sends-a-copy-for-each-waiting-page.md) filled them all.

All backlogs now share 128 MB, and a peer may have only a part of what is still free. That covers values of any size, hints and a hub's messages. The same run peaks at 1,345 MB, from 1,224 at rest. `BacklogsTest` and `FullLinkTest` show the bound.

The kernel's socket buffers are not in that budget.
