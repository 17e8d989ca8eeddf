# A MySQL view whose key joins numbers failed every lookup

**Found by** a model-run test of the SQL databases, once. It then repeated on MySQL and MariaDB.

**How it showed.** With the key `CONCAT(id, ':', size)`, each lookup failed with "the key's column cannot hold this key".

**Cause.** Such a key has the collation of the session that made the view, and ranks no higher than a literal. If our session has another collation of `utf8mb4`, the server refuses to compare the two.

**Fix.** As it learns the table's types, the source asks for the key's rank. If that is a literal's, keys are sent with the view's collation.
Giving our session `utf8mb4_bin` would also settle the tie, but could change what the view's other expressions compute.

**Cost.** One more statement when a source starts, or its table's types change.

**Test.** `RowFetchTest.aViewMayJoinNumbersIntoItsKeyWhateverItsMakersCollation`.
