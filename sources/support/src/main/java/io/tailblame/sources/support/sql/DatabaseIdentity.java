package io.tailblame.sources.support.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one login found at a database's address.
 *
 * @param server tells the primary from any other server that is running: see {@link #serverOf}
 * @param history differs after a restart, a failover or a restore, from files or from a dump
 */
public record DatabaseIdentity(String server, String history) {
  // Outboxes' publishers in other languages run these too, so they must not change.
  private static final String POSTGRES_SERVER =
      "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint";
  private static final String MYSQL_SERVER =
      "SELECT CONCAT_WS(' ', @@hostname, @@port, @@server_id)";

  /** Reads the identities of one kind of database. Each is found by {@link ServiceLoader}. */
  public interface Reader {
    boolean takes(String url);

    /**
     * Returns what logs in afresh at each call, and fails unless it reaches the primary. Throws
     * {@link IllegalArgumentException} for a malformed URL.
     *
     * @param tables those whose being made again or emptied starts a history, or none for all
     */
    Callable<DatabaseIdentity> at(
        String url,
        @Nullable String user,
        @Nullable Supplier<String> password,
        List<String> tables);
  }

  /** Returns the reader for a JDBC URL, or throws without quoting the URL. */
  public static Reader readerFor(String url) {
    return ServiceLoader.load(Reader.class, Reader.class.getClassLoader()).stream()
        .map(ServiceLoader.Provider::get)
        .filter(reader -> reader.takes(url))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "write a JDBC URL of PostgreSQL, MySQL or MariaDB. A Java app must also depend on tailblame-source-postgres or tailblame-source-mysql"));
  }

  /** Names the server behind any driver's connection to PostgreSQL, MySQL or MariaDB. */
  public static String serverOf(Connection connection) throws SQLException {
    boolean postgres = connection.getMetaData().getDatabaseProductName().equals("PostgreSQL");
    return Jdbc.ask(connection, postgres ? POSTGRES_SERVER : MYSQL_SERVER);
  }
}
