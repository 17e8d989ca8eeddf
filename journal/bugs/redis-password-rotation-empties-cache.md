# Rotating a Redis password dropped the entries

**Found by** an independent, model-run test of the operator's procedures, on real processes.

**Showed as** all 200 unchanged keys fetched again after `ACL SETUSER cache >new <old`.

**Cause.** The feed reset whenever Redis's count of `ACL SETUSER`, `DELUSER` or `LOAD` rose, since the edit may have taken keys from the source's user.

**Fix.** After an edit the feed's user reads its own rules with `ACL GETUSER`. The entries stay if it has no selectors, has a read pattern of plain text and a last `*` that covers the prefix, and may run `MGET` and `PTTL`. `KeyRights` has the rule.

**Open** for a user without `+acl|getuser`, which includes the least ACL. It has no proof, so each edit still drops its entries.

The first fix, commit `a4e2c7cb`, only tried two keys: the bare prefix, and the prefix with a random tail. That needed no new right, but `~*[^x]` admits both, so the keys that it excludes were still served, and on Redis 8.10 went stale. No set of samples will do, since patterns such as `~*[^t] ~*[^e]t` can exclude any one key. In that design `provesRight` lacked its first term, `rulesAdmitPrefix()`.

The feed's own right is not enough, in two ways.

- A relay may log in as another user than its servers, and cannot try their rights. So such a round also names a key that stands for its user (`UserMark`), and a source with another user takes that for a reset.
- [Redis 8.10 hides from a feed the keys that its user may not read](redis-hides-keys-from-feed.md). A right that is taken and given back between two proofs would hide writes. So there the entries stay only if a round has one edit, with the right seen before it and after it.

| passed over | why |
| --- | --- |
| `SORT_RO missing BY pattern*`, which Redis refuses without a right to every key | By `sort.c` and `acl.c` of 8.10.5, only the pattern `*` passes, so never `~stock:*`. A cluster refuses it for other reasons first. A selector can pass it for a user whose `MGET` is narrower. The least ACL lacks it too. |
| `ACL DRYRUN` | It tries one key, so it is a sample too. |
| Each source tries its own right | Every server would ask every second, or the feed would need a new kind of change. |
| The user as part of the feed's dataset | Relays of 0.9.0 would be refused, and so would a relay with a user of its own. |

**Cost.** Three commands for each reader and edit. `ACL GETUSER` is an administrator's command that shows every password's hash, so it is not in the least ACL. A user without it leaves a denial in `ACL LOG` at each edit.

A server of 0.9.0 ignores the mark. If its user is not its newer relay's and loses keys, it goes on serving those until it is upgraded or they are dropped.

**Test.** `FeedGuardsTest.aNewPasswordCostsNoEntry`, which was expected to fail, `KeyRightsTest`, and `RedisClusterTest.aNewUserCostsNoEntryAndALostRightEndsThem`. `RedisBackendTest.aKeyThatItsUserMayNoLongerReadIsNotServed` needs the mark. `aKeyThatItsUserLosesByItsLastLetterIsNotServed` fails with samples. `KeyRightsTest.aNewPasswordCostsTheLeastUserNoEntry` is expected to fail.
