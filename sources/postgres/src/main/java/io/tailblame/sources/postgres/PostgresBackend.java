package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.ReadReplica;
import io.tailblame.sources.support.sql.ReplicaSource;
import io.tailblame.sources.support.sql.SqlBackend;
import io.tailblame.sources.support.sql.TableColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * A query on a PostgreSQL primary, version 14 or later. For one thread at a time.
 *
 * <pre>{@code
 * PostgresBackend catalog =
 *     PostgresBackend.at("jdbc:postgresql://db.internal/shop")
 *         .user("cache")
 *         .password(password)
 *         .query("SELECT id, details FROM products WHERE id = ANY(?)")
 *         .watch("products", "id");
 * OpenSource source = catalog.openSource();
 * OpenFeed feed = catalog.openFeed();
 * }</pre>
 *
 * <p>Each open feed takes a replication slot, so a fleet should read it through relays.
 */
public final class PostgresBackend implements SqlBackend {
  /**
   * Changes whenever a slot's epochs do. A relay whose epochs this source cannot read then refuses
   * it, and the server turns to another.
   */
  private static final String DATASET_FORM = "postgres/2";

  /** In place of a key column: a change to any row of the table may change every value. */
  public static final String EVERY_KEY = "*";

  private final String url;
  private final Map<String, String> keyColumns = new LinkedHashMap<>();
  private final List<String> replicaUrls = new ArrayList<>();
  private @Nullable TableColumns table;
  private @Nullable String feedUrl;
  private @Nullable String user;
  private @Nullable String role;
  private String timeZone = "UTC";
  private @Nullable Supplier<String> password;
  private @Nullable String query;
  private String publication = "tailblame";
  private int connections = 4;
  private boolean hasChangeTable;

  private PostgresBackend(String url) {
    this.url = url;
  }

  /** Takes a JDBC URL, with any of the driver's options, such as {@code ?sslmode=verify-full}. */
  public static PostgresBackend at(String url) {
    Database.checkUrl(url);
    return new PostgresBackend(url);
  }

  /** Sets a URL for the feed alone, which it needs if the other is a pooler's. */
  public PostgresBackend feedUrl(String directUrl) {
    Database.checkUrl(directUrl);
    feedUrl = directUrl;
    return this;
  }

  @Override
  public PostgresBackend user(String user) {
    this.user = user;
    return this;
  }

  @Override
  public PostgresBackend password(String password) {
    return password(() -> password);
  }

  @Override
  public PostgresBackend password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  /**
   * Has the query run as this role, and not as the user. Processes that log in as different users
   * share values and a feed only if they set the same role.
   */
  public PostgresBackend role(String role) {
    this.role = role;
    return this;
  }

  /** Sets the zone that the query runs in, as PostgreSQL names it. The default is UTC. */
  public PostgresBackend timeZone(String name) {
    timeZone = name;
    return this;
  }

  /**
   * Sets the query. Its one parameter is an array of keys, and it returns a key and a value in each
   * row. A key with no row, or with a null value, is "not found". Each key gets what the query
   * returns for an array of that key alone.
   */
  public PostgresBackend query(String sql) {
    String statement = sql.replaceFirst("[;\\s]+\\z", "");
    QueryShape.replaceParameter(statement, "NULL");
    query = statement;
    table = null;
    return this;
  }

  /** Has the query written for this table. */
  @Override
  public PostgresBackend table(TableColumns table) {
    query(SqlText.query(table));
    this.table = table;
    return this;
  }

  @Override
  public PostgresChangeTable changeTable(String name) {
    if (table == null) {
      throw new IllegalArgumentException(
          "name the backend's table, or give its query a separate feed");
    }
    hasChangeTable = true;
    return new PostgresChangeTable(url, name, login(), session(), password)
        .watch(table.table(), table.key());
  }

  @Override
  public PostgresBackend replica(String replicaUrl) {
    Database.checkUrl(replicaUrl);
    if (new Database(replicaUrl, user, null).hosts().size() > 1) {
      throw new IllegalArgumentException("give each replica a URL of its own");
    }
    replicaUrls.add(replicaUrl);
    return this;
  }

  @Override
  public String replicaSql() {
    return HeartbeatRow.script(Set.copyOf(List.of(login(), requireNonNullElse(role, login()))));
  }

  /**
   * Names the column that holds the key in a table's rows. A feed needs this for every table that
   * the query reads, and checks that a row can affect no other key.
   */
  public PostgresBackend watch(String table, String keyColumn) {
    keyColumns.put(table, keyColumn);
    return this;
  }

  /** Names the publication that holds the watched tables. The default is {@code tailblame}. */
  public PostgresBackend publication(String name) {
    if (!name.matches("\\w{1,63}")) {
      throw new IllegalArgumentException("use only letters, digits and _ in a publication's name");
    }
    publication = name;
    return this;
  }

  @Override
  public PostgresBackend connections(int connections) {
    this.connections = connections;
    return this;
  }

  @Override
  public OpenSource openSource() {
    Database database = new Database(url, user, password);
    OpenSource primary = fetchesFrom(database, null);
    if (replicaUrls.isEmpty()) {
      return primary;
    }
    Heartbeat heartbeat = Heartbeat.of(database.loginHash(), database.toString());
    List<ReadReplica> replicas = new ArrayList<>();
    for (String replicaUrl : replicaUrls) {
      Database copy = new Database(replicaUrl, user, password);
      replicas.add(
          new ReadReplica(
              copy.toString(),
              fetchesFrom(copy, heartbeat),
              copy::connectForFetches,
              HeartbeatRow.query(heartbeat)));
    }
    return new ReplicaSource(primary, heartbeat, () -> HeartbeatRow.open(database), replicas);
  }

  private OpenSource fetchesFrom(Database database, @Nullable Heartbeat heartbeat) {
    var links =
        new QueryLink.Opener(database, session(), requiredQuery(), new Allowance(), heartbeat);
    var source =
        new FetchThreads(
            "tailblame-postgres",
            dataset(),
            connections,
            database.names.links(links),
            new Primary(database).watch);
    source.warmUp();
    return source;
  }

  /**
   * Returns every setting that decides the values or their feed. Under row security a user does.
   */
  @Override
  public String dataset() {
    return Arrays.asList(
            DATASET_FORM,
            url,
            requireNonNullElse(role, login()),
            timeZone,
            query,
            publication,
            new TreeMap<>(keyColumns))
        .toString();
  }

  /**
   * Returns a feed for {@link #openSource this backend's own source}. It connects in the
   * background, and again whenever it must.
   */
  public OpenFeed openFeed() {
    return openFeed(Pairing.OWN, /* standsIn= */ false);
  }

  /**
   * Returns a feed for any other source or loader that runs this query. It also starts afresh at
   * each change that only this backend's own source would notice for itself, such as a reload.
   */
  public OpenFeed openSeparateFeed() {
    return openFeed(Pairing.SEPARATE, /* standsIn= */ false);
  }

  /** A stand-in for the relays takes only a spare slot, which goes with its connection. */
  OpenFeed openFeed(Pairing pairing, boolean standsIn) {
    if (keyColumns.isEmpty()) {
      throw new IllegalStateException("a feed needs tables to watch");
    }
    Database database = new Database(requireNonNullElse(feedUrl, url), user, password);
    Watch watch = new Watch(requiredQuery(), keyColumns, publication, session());
    Progress progress = new Progress(pairing);
    progress.spare = standsIn ? new SpareSlots() : null;
    return Follower.start(
        database.toString(), log -> new Replication(database, watch, log, progress));
  }

  private String login() {
    return urlOption(PGProperty.USER, requireNonNullElse(user, System.getProperty("user.name")));
  }

  private Session session() {
    return new Session(
        timeZone,
        role,
        Database.searchPath(url),
        CatalogSum.of(
            requiredQuery(),
            hasChangeTable && table != null && keyColumns.isEmpty()
                ? Set.of(table.table())
                : keyColumns.keySet()),
        Overlays.query(requiredQuery()));
  }

  private String urlOption(PGProperty option, String otherwise) {
    Properties defaults = new Properties();
    option.set(defaults, otherwise);
    return requireNonNull(option.getOrNull(requireNonNull(Driver.parseURL(url, defaults))));
  }

  private String requiredQuery() {
    if (query == null) {
      throw new IllegalStateException("this backend has no query");
    }
    return query;
  }
}
