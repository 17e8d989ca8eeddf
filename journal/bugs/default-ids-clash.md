# Servers with one default id lost each other's drops

**Found by** a model-run test of the operator's tools.

**Showed as** Stale values, and "1 of 1 servers heard".

**Cause.** The default id is the host name and port. Servers on two addresses of one machine share both. So do containers that are given one host name, each of which finds that name in its own `/etc/hosts`.

**Fix.** A server's name in the fleet has its listening address too, unless that is the machine's usual one. A host name counts as unique only if it is not in `/etc/hosts`, or in Kubernetes, where a pod's address changes at each restart.

**Left.** Pods of one name in two clusters, and two servers that are given one `--id`. [Those now lose hits, and not drops](two-servers-share-an-id.md).

**Cost.** A server with no `--id`, whose address is in `/etc/hosts`, gets a new name in the fleet at the upgrade. Its keys then have new homes. The same happens whenever its address changes.

**Open.** An independent, model-run test restarted three such servers at new addresses, all at once. They fetched 900 of 900 keys again, and `TB.DROP` answered `NOTDURABLE`, since their rolls listed names that never returned. 0.9.0 fetched none. An upgrade that stops every server gave `NOTDURABLE` too.
The rule stays, since the old one gives stale values. A cure would save the name beside the lineage, and take it again with the cache.

**Test.** `SharedHostNameTest.serversOfOneMachineThatGetOneIdHaveTwoNames`. The rule about `/etc/hosts` has no test.
