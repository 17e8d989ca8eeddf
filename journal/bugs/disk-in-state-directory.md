# No server of `up` or `bench` could start with a disk

All forty servers of a run stopped with `--disk: cannot keep 384MB in .../data/disk: that is not a directory`. No release had this fault.

A server had just begun to [note its last run's disk](disk-outlives-a-drop.md) in a file of its state directory, named `disk`. The lab gives each server `--state DIR --disk DIR/disk`, as an operator well might. The note was written first, and took the directory's name.

The note is now `last-disk`. `DiskOptionsTest.aDiskMayLieInTheStateDirectory` starts a server with that layout.
