# A disk that missed a run with its state directory brought dropped values back

**Found by** a reading of the code, after [the marks of runs](unmounted-disk-revives-drops.md) were added.

**Cause.** With `--state` on the disk's own volume, a run without that volume wrote its mark under the mount point. The next mount hid that mark, and the disk agreed with its own state directory.

**Fix.** A server that has had a disk copies each mark to `/var/tmp`, under a hash of its id and its state directory's path. A copy that differs empties the disk. A missing copy is believed, or a container would lose its disk at each start.

**Not chosen.** Refusing a state directory on the disk's file system refuses a machine that has only one. The run without the volume cannot refuse either, since it looks just like a first start.

**What no run can know.** A container that has lost every volume leaves nothing that a later run could read. The same holds for [shared memory](skipped-cache-file-revives-drops.md). Peers then tell the returning server of the drops, unless they all missed that run too.

**Under systemd.** The shipped unit has a private `/var/tmp`, so the copy did not help there. `TAILBLAME_RUN_MARKS` now names the copy's directory, and the unit gives it the service's directory under `/var/log`. That is the one lasting place that a dynamic user may write besides its state and its cache, which are what may be missing. `RecipesTest.systemd` checks that the unit's two lines agree. No test runs the unit under systemd itself.
The tests set the variable too. They used to leave a file in `/var/tmp` for each server with a disk.

**A bug in the fix.** A model-run test found that a full `/var/tmp` left an empty copy, which emptied the disk at every start. An empty copy now counts for nothing: `MachineMarkTest`.

**Cost.** A file of 17 bytes, and two more syncs at a start. A volume that moves to another machine and back is emptied as it returns.

**Tests.** `DiskOptionsTest.aDropInARunWithBothTheDiskAndTheStateUnmountedOutlivesAReboot`. `QuarantineTest.aDropHoldsThoughItsRunHadNoVolumeAndNoPeer` is expected to fail.
