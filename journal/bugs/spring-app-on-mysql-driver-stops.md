# An app on MySQL's own driver could not start where TLS is required

**Found by** an independent, model-run test of the public interfaces.

**Showed.** The app stopped with 3 of 4 URLs that its own pool connected with.

**Cause.** The feed gave the URL to MariaDB's driver, which has other TLS options and defaults.

**Fix.** They are translated. `PREFERRED` becomes whatever the app's own connection got. Key stores' options are renamed, which only a unit test covers.

**Cost.** None.

**Test.** `AppMysqlTest`.
