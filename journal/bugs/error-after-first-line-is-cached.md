# An error on a later line of one key's reply was cached

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 20 of 20 replies that ended in an error, still served 30 s after a fault of 1 s.

**Cause.** `WholeReplies` read one JSON value and ignored the rest.

**Fix.** It reads to the end, and keeps the worst verdict. A further line is judged only by the members that it has, so that `success: state = ok` may hold on a header line alone. Text after JSON fails under declared conditions, and is doubtful otherwise.

**Cost.** A reply of many lines is now parsed whole. A line of data that has a member which `success` tests must now pass that test.

**Test.** `ReplyRulesTest.aFailureAfterAReplysFirstLineCounts` and `aFurtherLineIsJudgedOnlyByTheMembersThatItHas`.
