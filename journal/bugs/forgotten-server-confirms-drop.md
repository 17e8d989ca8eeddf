# A server was let go by a majority that it could not count

**Found by** an independent, model-run test of [the quarantine](../quarantine.md), before any release had it. Two of four servers restarted in turn while the other two were paused. The paused pair then confirmed a drop, and after a power cut the first pair served 200 of 200 old values.

**Cause.** The servers that let a peer go and the peer itself counted different majorities. A restart forgot which peers had disks, and let them go with no vote. Newcomers voted, though the peer had never met them. So did servers that the peer had last seen stopping. The model leaves this rule out.

The same test found `clean-scale-in-refuses-drops`: a peer that stopped between two ticks was taken for lost, so the last server refused drops.

**Fix.** The roll notes which peers have disks. Only processes that were running 2 s before a peer's last answer vote on it, and a peer is asked again when the majority changes. Our first fix counted 5 s back from when the silence was noticed. The script still failed, since an idle link takes longer than that to close. For the same reason, a majority now waits 30 s, and not 10 s. A restarted server counts its old peers as silent until it sees them. A stop is noted as its status arrives.

**Cost.** A server that is lost during a deploy stays on the rolls for 10 minutes. A power cut in that time discards the disks, unless that server returns.

**Test.** `QuarantineTest.aServerIsNotLetGoByAMajorityThatItCannotCount`, `aServerThatRestartsInAMinorityConfirmsNoDrop` and `aServerWhosePeersHaveStoppedCleanlyConfirmsDrops`.
