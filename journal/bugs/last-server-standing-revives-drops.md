# Servers with no disks forgot the peers that later took a drop

**Found by** a model-run check of clients' records. A server outlived its peers by 13 s, and later returned alone with 30 of 30 dropped values. In `replaced-servers-return-with-dropped-values`, two servers that had been replaced in turn vouched for each other.

**Cause.** A silent peer left the roll after 10 s, and a waiting server passed its roll on only if it had a disk. Peers over 60 ms away were never on the roll at all.

**Fix.** A peer with no disk stays on the roll for an hour, through restarts. Every server that cannot vouch passes its roll on. Any peer that gives its status is listed.

**Cost.** If a server leaves for good, and all the others restart together within the hour, they miss for 60 s and then discard their caches. A rolling restart loses nothing.

**Test.** `QuarantineTest.serversThatOutlivedTheirPeersWaitForThem`, `aDeployDoesNotMakeServersForgetAPeerThatIsAway`, `serversThatWereReplacedInTurnWaitForTheirSuccessors` and `aPeerThatIsTooFarAwayToPoolWithIsOnTheRoll`.
