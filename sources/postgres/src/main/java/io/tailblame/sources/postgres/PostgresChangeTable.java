package io.tailblame.sources.postgres;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.KeyTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A feed for any source or loader whose data is in PostgreSQL, version 14 or later. Each writer, or
 * a trigger, inserts the changed key into a table, in the write's own transaction. For one thread
 * at a time.
 *
 * <pre>{@code
 * PostgresChangeTable changes =
 *     PostgresChangeTable.at("jdbc:postgresql://db.internal/shop", "tailblame_catalog.changes")
 *         .user("cache")
 *         .password(password)
 *         .watch("products", "id");
 * String migration = changes.sql(); // Run this once, as the tables' owner.
 * OpenFeed feed = changes.openFeed();
 * }</pre>
 *
 * <p>It needs no right to replicate, and any number of processes may read it.
 */
public final class PostgresChangeTable implements ChangeTable {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresChangeTable.class);

  private static final String TAKE_TURN =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '45s';
      SELECT pg_advisory_xact_lock(hashtext('tailblame'))
      """;

  /** Finds a head that still has its key, and so fails restores, if this user may alter it. */
  private static final String OWN_KEYED_HEAD =
      """
      SELECT FROM pg_class WHERE relname = (? || '_head_pkey')::name AND relnamespace = to_regnamespace(?)
        AND pg_has_role(relowner, 'USAGE')
      """;

  /** Outlasts the server's own waits, so that its reason is heard. */
  private static final int INSTALL_MILLIS = 60_000;

  private final String url;
  private final String name;
  private final Session session;
  private final SortedMap<String, KeyTemplate> watched = new TreeMap<>();
  private @Nullable String user;
  private @Nullable Supplier<String> password;

  PostgresChangeTable(
      String url,
      String name,
      @Nullable String user,
      Session session,
      @Nullable Supplier<String> password) {
    this.session = session;
    this.user = user;
    this.password = password;
    this.url = url;
    this.name = ChangeSchema.checkName(name);
  }

  /**
   * Takes the primary's JDBC URL, and the change table's name, which is {@code
   * tailblame_NAME.changes}. A name with no schema is in the schema {@code tailblame}, where a
   * later set-up can make an earlier {@code pg_dump --clean} fail to load.
   */
  public static PostgresChangeTable at(String url, String table) {
    Database.checkUrl(url);
    Session session = new Session("UTC", null, Database.searchPath(url), CatalogSum.NONE);
    return new PostgresChangeTable(url, table, null, session, null);
  }

  @Override
  public PostgresChangeTable user(String user) {
    this.user = user;
    return this;
  }

  @Override
  public PostgresChangeTable password(String password) {
    return password(() -> password);
  }

  @Override
  public PostgresChangeTable password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  @Override
  public PostgresChangeTable watch(String table, String key) {
    if (!table.matches("(%1$s\\.)?%1$s".formatted(SqlText.NAME))) {
      throw new IllegalArgumentException("spell the table as in SQL, such as shop.\"Products\"");
    }
    watched.put(table, KeyTemplate.parse(key, SqlText.NAME));
    return this;
  }

  @Override
  public String sql() {
    if (user == null) {
      throw new IllegalStateException("set the user who will read the changes");
    }
    return ChangeScript.of(schema(), user);
  }

  @Override
  public void install() throws SQLException {
    String script = "SET LOCAL role TO DEFAULT;" + sql() + "COMMIT";
    try (Connection connection = new Database(url, user, password).connect()) {
      Settings settings = session.naming(connection);
      connection.setNetworkTimeout(Runnable::run, INSTALL_MILLIS);
      Jdbc.execute(connection, TAKE_TURN);
      try {
        var unused = schema().check(connection, session, settings);
      } catch (Refusal lacking) {
        Jdbc.execute(connection, script);
        return;
      }
      boolean outdated =
          !Jdbc.rows(connection, OWN_KEYED_HEAD, schema().bareName(), schema().schemaName())
              .isEmpty();
      try {
        Jdbc.execute(connection, outdated ? script : "COMMIT");
      } catch (SQLException e) { // The feed works all the same.
        LOG.warn("Cannot bring {} up to date: {}", schema().table(), Database.reasonFor(e));
      }
    }
  }

  @Override
  public String insertSql() {
    return "INSERT INTO " + schema().table() + " (key) VALUES (?)";
  }

  @Override
  public String dataset() {
    return List.of("postgres-change-table/2", url, name, watched).toString();
  }

  @Override
  public OpenFeed openFeed() {
    return Follower.start(
        schema().table() + " at " + url.replaceFirst("\\?.*", ""),
        sessions(new Allowance(), SETTLING));
  }

  Follower.Sessions sessions(Allowance allowance, Duration settling) {
    Database database = new Database(url, user, password);
    ChangeSchema schema = schema();
    var memory = new ChangeTableReader.Memory(settling);
    return log -> new ChangeTableReader(database, schema, session, allowance, log, memory);
  }

  private ChangeSchema schema() {
    return new ChangeSchema(name, new TreeMap<>(watched));
  }
}
