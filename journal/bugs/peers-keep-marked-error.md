# Peers kept a marked error for the whole of a longer bound

**Found by** a model-run test of services' replies, on real processes.

**Showed as** the error in 60 reads of 90, 30 s after a fault of 0.5 s.

**Cause.** Only the server that fetched a value knew that it was doubtful.

**Fix.** The doubt is a bit of the age in each reply, and so passes through every hop. Release 0.9.0 reads that bit as 2 ns of age.

**Cost.** None measured.

**Test.** `DoubtfulAnswersTest.noLongerBoundCoversADoubtfulAnswerOnAnyServer` and `AskTest.anAgeCarriesItsMarksAndIsNeverMadeYounger`.
