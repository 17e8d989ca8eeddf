# Five faults of the database sources in ordinary set-ups

| showed as | cause | fix and cost | test |
| --- | --- | --- | --- |
| 363 logins refused in 30 s, and nothing logged | `Lookout` swallowed them. | A warning each minute, and a line when logins work again. | `RotationTest` |
| A reset each time that a name gave another address of the same Redis | The feed compared addresses. | It compares only Redis's run ID. A feed stays on a proxy that has left DNS until that proxy closes it. | `RedisLoginTest.entriesStayAndFetchesGoOnWhenItsName` |
| Ten denials a second under the least ACL | `CLIENT SETNAME` and `SETINFO` | `HELLO` sets the name. Redis no longer lists the client's library. | `RedisLoginTest.aUserWithTheLeastAclIsDeniedNothingAndItsConnectionsAreNamed` |
| A name with `_` or a final dot failed only with TLS | Java refuses such a name, whatever the certificate lists. | The dot is dropped, and `HostCheck` matches the other kind. Those names get no SNI, since Java refuses them there too. | `RedisLoginTest.aNameWorksWithTlsJustIfTheCertificateListsIt`, `TlsTest` |
| No feed for `JSON_VALUE`, with a message about `JSONEXPR` | The proof lists what it knows. | It knows SQL/JSON, table functions and `CYCLE`. They can parse `'today'` or run a domain's check with no cast in the tree, so their result types are proved as casts are. | `ProofTest.newerSqlIsFollowedJustIfItIsPure` |
