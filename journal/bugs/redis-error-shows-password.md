# A Redis with no `HELLO` showed its password to clients

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. The password was in 10 of 10 error replies, and in the log.

**Cause.** The login is `HELLO 3 AUTH user password`. Redis quotes the arguments of a command that it does not know, and we passed its error on whole.

**Fix.** `RedisLogin` replaces that error with one that names the cure, and any other error of a login that holds the password's start. It keeps no cause.

**Rejected.** Replacing the password in the text, since Redis cuts a long argument short. The first fix looked only at the outer exception, and the test showed that Jedis wraps this one.

**Test.** `RedisLoginTest.aServerWithNoHelloIsNotQuotedWithThePassword`.

**Cost.** None.
