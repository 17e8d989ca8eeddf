/** PostgreSQL as a backend. */
@SuppressWarnings("requires-automatic")
module tailblame.source.postgres {
  requires transitive tailblame.source.support;
  requires java.management;
  requires java.naming;
  requires java.sql;
  requires org.postgresql.jdbc;
  requires org.slf4j;
  requires static org.jspecify;

  exports io.tailblame.sources.postgres;

  opens io.tailblame.sources.postgres.driver;

  provides io.tailblame.sources.support.sql.DatabaseIdentity.Reader with
      io.tailblame.sources.postgres.PostgresIdentity;
  provides io.tailblame.plugin.SourcePlugin with
      io.tailblame.sources.postgres.PostgresPlugin;
  provides io.tailblame.plugin.FeedPlugin with
      io.tailblame.sources.postgres.PostgresChangeTablePlugin,
      io.tailblame.sources.postgres.PostgresFeedPlugin;
}
