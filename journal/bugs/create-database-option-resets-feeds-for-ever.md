# An option of the URL reset the feeds for ever

**Found by** a model-run test of plain Spring apps.

**Showed.** With `createDatabaseIfNotExist=true`, 200 unchanged keys were loaded 3,937 times in 30 s.

**Cause.** The feed was given all the pool's options, and logs in ten times a second. Each login logged `CREATE DATABASE`, which every reader took for a change of definition.

**Fix.** The feeds get only options for TLS, sockets and logging in. No login of the MySQL source makes a database, and `CREATE DATABASE` is harmless in the log. There are now 0 loads.

**Cost.** A pool's `sessionVariables` no longer reach the feeds.

**Test.** `LoggedStatementTest.aStatementIsJudgedByItsWords`, and `SettingsMatrixTest`.
