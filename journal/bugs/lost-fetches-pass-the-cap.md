# Lost fetches can take a backend past max_fetches

**Found by** the project's audit (`--seed 9203 --parts faults,deploys`), in one run on four busy cores.

**Showed as** `FETCH_CAP` broken in 18 cases, with up to 80 keys against a cap of 64, just after a service had stopped dropping its connections.

**Cause.** By reading: the [fix for a gateway's 502s](gateway-errors-starve-good-keys.md) frees a lost fetch's place once a later one is
answered. The audit counts a lost fetch until its lifetime ends, as 0.5.0 did.

**Fix.** The two cases are now told apart. A 502 is the gateway's answer, so it frees its place and bars only its key: `Fault.GATEWAY`. A fetch whose connection broke, or that got a 504, keeps its
place until its lifetime ends.

**Cost.** With the defaults, 114 broken fetches a second take every place, and other keys then fail. A backend that works on at fetches for which its gateway has answered 502 can have more than
`max_fetches` of them, even if it answers nothing.

**Tried and taken back.** No rule can both count every lost fetch and spare the good keys, because a server cannot tell which new keys will break. `637cb88d` left lost fetches out of the *default* cap while the
backend answered over a third of its fetches. Every test passed, but a stated 256 then behaved unlike the default 256, which no longer bounded anything. A default of 1,024 would only move the cliff to 455 a second, and would
let a hung backend hold four times as much. `RandomTrouble` gave the same results with it, within 0.1 points, but its servers seldom reach either cap, so that shows little. A hung shard fills the cap at the same rate in every release.

**Test.** `SourceConcurrencyTest.brokenConnectionsKeepToMaxFetchesThoughAKeyIsAnsweredNowAndThen`, and `keysThatAGatewayGivesUpOnCostOtherKeysNothing` for the other side.
`keysWhoseConnectionsKeepBreakingCostOtherKeysNothing` shows the cost, and is expected to fail.

**A 502 and promise 5.** The promise once assumed that a backend stops work at a 502. It need not, since the key stays barred for its lifetime. What a 502 frees is only its place in `max_fetches`. A gateway sends the same 502 for a shard that refused the connection and for one that works on, so keeping the place would bring back [the starved keys](gateway-errors-starve-good-keys.md). `aBackendThatWorksOnAfterA502GetsNoMoreThanMaxFetches` is expected to fail.

**A late 502.** Some gateways answer 502 when they tire of waiting, and that is when a backend does work on. So a 502 that takes over 200 ms, and over twice the usual fetch, now keeps its place as a 504 does.
The test is `aGatewayThatGives502WhenItTiresOfWaitingGetsNoMoreThanMaxFetches`. A quick 502 still frees its place. Keeping it would make a service's restart of 0.3 s fail lookups for 2 s more.

**Why both cannot be fixed.** Take two backends behind one gateway, with the same traffic. In the first, a shard is down and its keys cost nothing. In the second, that shard takes each key and works on. The gateway sends the same bytes at the same times for both. A server must treat them alike, and cannot know a key's shard before it has sent the key. If it keeps the places, the first backend's good keys fail once the cap is full. If it frees them, the second gets more than `max_fetches`. That holds for a 502, a 504 and a broken connection alike, so each rule only picks the likelier backend.
