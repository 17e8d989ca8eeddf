# A backend that has been slow only once may get no lasting headroom

**Found by** a model-written review of the tests that 0.7.0 eased.

**Cause.** After one spell, Laplace's rule makes that backend twice as likely as any other to be next. In the toy fleet its misses then cost 1.7 to 1.9 times the others'. That moves no space there, since each further slice is worth half the last.

**Open.** Two cures were simulated. Each takes space from the next offender, and loses more than it gains. Figures are windows over the goal.

| tried | the toy's shares, against the 1.3 to 1 that the test wants | what it cost |
| --- | --- | --- |
| Nothing | 25% and 25% | |
| A prior of n / (n + 2) that the next spell is a new backend's, in place of n / (n + 1) | 28% and 25%. A steady pass took n / (n + 4). | `first-offenders`, the mean of nine seeds: from 1.6% to 5.0%. |
| Counting a long spell once for each 30 s | 50% and 16% | `stale-policy`, seed 1: from 12.5% to 32.5%. `first-offenders` with spells of 60 s, the mean of three seeds: from 3.4% to 5.9%. |

Neither changed the slow pages of generated workloads: the ratios were 1.00 over 22 runs, and 1.01 over 12.

`TailBlameTest.holdsHeadroomForAPastOffender` shows the bug, and is expected to fail. `aSuccessorKeepsTheHeadroomOnlyIfItInheritsWhatWasLearned` still needs two spells.

The real store keeps more headroom than the toy does, but it fades. We simulated three servers with four equal backends, one of which was five times slower for a minute. That backend held 2.0 times another's space two minutes later, and 1.17 times after five.
