# Rotating a Redis password dropped the entries

**Found by** an independent, model-run test of the operator's procedures, on real processes.

**Showed as** all 200 unchanged keys fetched again after `ACL SETUSER cache >new <old`.

**Cause.** The feed reset whenever Redis's count of `ACL SETUSER`, `DELUSER` or `LOAD` rose, since the edit may have taken keys from the source's user.

**Fix.** After an edit the feed's user tries two keys: the bare prefix, and the prefix with a random tail. If it may read both, the entries stay. `KeyRights` has the rule.

The first plan was only that, and it was wrong in two ways.

- A relay may log in as another user than its servers, and cannot try their rights. So such a round also names a key that stands for its user (`UserMark`), and a source with another user takes that for a reset.
- [Redis 8.10 hides from a feed the keys that its user may not read](redis-hides-keys-from-feed.md). A right that is taken and given back between two tries would hide writes. So there the entries stay only if a round has one edit, with the right seen before it and after it.

| passed over | why |
| --- | --- |
| `ACL GETUSER`, which is exact | It is an administrator's command that shows every password's hash, and the least ACL lacks it. |
| Each source tries its own right | Every server would ask every second, or the feed would need a new kind of change. |
| The user as part of the feed's dataset | Relays of 0.9.0 would be refused, and so would a relay with a user of its own. |

**Cost.** Two commands for each reader and edit. A user that may read only part of the prefix still loses its entries at each edit, and leaves a denial in `ACL LOG`.

Two keys cannot show every glob. An edit goes unnoticed if the new patterns admit the bare prefix by one that does not end in `*`, and admit a random tail too, as `~*[^x]` does. The keys that it excludes are then still served, and from Redis 8.10 their changes are missed. `KeyRightsTest.aRightThatIsNarrowedByTheEndsOfKeysIsNoticed` is expected to fail. A server of 0.9.0 ignores the mark, which matters only if its user is not its relay's.

**Test.** `FeedGuardsTest.aNewPasswordCostsNoEntry`, which was expected to fail, `KeyRightsTest`, and `RedisClusterTest.aNewUserCostsNoEntryAndALostRightEndsThem`. `RedisBackendTest.aKeyThatItsUserMayNoLongerReadIsNotServed` needs the mark.
