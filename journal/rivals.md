# The rivals, and how they were tuned

A cost per lookup means little until it stands beside what a Java team would run instead. `bench --rival` puts two such caches in the apps of
`bench --embedded`, with the same pages, backends, feeds and checks.
