# Under PAD_CHAR_TO_FULL_LENGTH, triggers named padded keys

**Found by** an independent, model-run test of faults that other projects have reported.

**How it showed.** Twenty of 20 keys stayed stale.

**Cause.** Triggers kept the mode of the administrator's session.

**Fix.** The SQL sets its own mode, and the feed checks each trigger's.

**Test.** `SealSetupTest.aFixedWidthKeyIsNamedUnpaddedWhateverTheAdministratorsMode`.

**Cost and limits.** None.
