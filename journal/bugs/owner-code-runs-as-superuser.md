# A table's owner could run code as the superuser who made its trigger

**Found by** an independent, model-run test of the SQL databases. The owner gave the key a type with its own cast to text, and the cast ran as `postgres`.

**Cause.** A `SECURITY DEFINER` function cast a column whose type the owner controls.

**Fix.** The trigger prints the key with the type's output function, which only a superuser can write. The functions also belong to the change table's owner, who could otherwise plant a trigger there.

**Other tries.** Giving the function to the watched table's owner was rejected: the hole would return when the table changed hands.

**Cost.** A user's own cast to text no longer spells the key.

**Test.** `HarmlessSetupTest.theOwnersStatementsEndTheSameWithAndWithoutOurTables`, `aSuperuserWhoRunsTheScriptAfterTheOwnerLendsItNoRights`.
