# An OAuth server that keeps one token for each client fails lookups

**Found by** a model-run reading of the HTTP source. Two sources with one client id then failed lookups with 401.

**Cause.** Each source, feed and server gets its own token, which revokes the others'. Each may ask again only once a second.

**Open.** Sharing tokens within a process would leave every fleet of two servers as it is. Asking without limit would flood the token server, and still lose the race. The cure is to pass tokens between servers, which was not tried. One token in a file, which something else renews, works today.

**Test.** `RotatingCredentialsTest.twoSourcesShareAClientThatMayHaveOnlyOneToken` is expected to fail.
