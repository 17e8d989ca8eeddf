# A time with a zero day or month was given as another time

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** `2024-05-00` was served as `2024-04-30`, and all zeros as "not found".

**Cause.** The driver parsed it with a lenient calendar.

**Fix.** Times are selected as text too.

**Test.** `RowFetchTest.aTimeWithAZeroDayOrMonthIsGivenAsItIsStored`.

**Cost and limits.** Each time is sent twice.
