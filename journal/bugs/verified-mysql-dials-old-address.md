# With verify-full, an embedded cache dialled a MySQL name's old address

**Found by** a model-run reading of the code for following DNS names.

**Cause.** Under `verify-full` the driver must be given the name, for the certificate. It looked that up in the JVM's cache, which keeps an answer for 30 s in an app. The socket used the newest address only if that lookup failed.
So after a failover by DNS, each new login still reached the old primary.

**Fix.** The socket always dials the URL's host where `NameWatch` says that it is. With two real MariaDB servers under TLS, logins followed a moved name after 0.4 s, against 26.3 s before.
A first run showed no gain, 26.6 s against 26.4 s, because the JDK's `jdk.net.hosts.file` heeds case. The file must list every spelling to stand in for DNS.

**Cost.** None.

**Test.** `LoginGateTest.aNameThatHasMovedIsNotDialledAtTheAddressInTheJvmsCache`.
