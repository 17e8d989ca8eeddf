package io.tailblame.sources.mysql;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.ReadReplica;
import io.tailblame.sources.support.sql.ReplicaSource;
import io.tailblame.sources.support.sql.SqlBackend;
import io.tailblame.sources.support.sql.TableColumns;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table or view on a primary of MySQL 8.0 or later, or MariaDB 10.6 or later. For one thread at a
 * time.
 *
 * <pre>{@code
 * MysqlBackend catalog =
 *     MysqlBackend.at("jdbc:mysql://db.internal/shop")
 *         .user("cache")
 *         .password(password)
 *         .table(TableColumns.json("products", "id", "name", "cents"));
 * OpenSource source = catalog.openSource();
 * OpenFeed feed = catalog.binlog().openFeed();
 * }</pre>
 */
public final class MysqlBackend implements SqlBackend {
  private final String url;
  private final List<String> replicaUrls = new ArrayList<>();
  private @Nullable String user;
  private @Nullable Supplier<String> password;
  private @Nullable TableColumns table;
  private int connections = 4;

  private MysqlBackend(String url) {
    this.url = url;
  }

  /**
   * Takes a {@code jdbc:mysql:} or {@code jdbc:mariadb:} URL, with any options of MariaDB
   * Connector/J, such as {@code ?sslMode=verify-full}.
   */
  public static MysqlBackend at(String url) {
    return new MysqlBackend(MysqlLogin.checkUrl(url));
  }

  @Override
  public MysqlBackend user(String user) {
    this.user = user;
    return this;
  }

  @Override
  public MysqlBackend password(String password) {
    return password(() -> password);
  }

  @Override
  public MysqlBackend password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  @Override
  public MysqlBackend table(TableColumns table) {
    table.requireNames(MysqlText.NAME);
    this.table = table;
    return this;
  }

  @Override
  public MysqlBackend connections(int connections) {
    this.connections = connections;
    return this;
  }

  @Override
  public MysqlBackend replica(String replicaUrl) {
    replicaUrls.add(MysqlLogin.checkUrl(replicaUrl));
    return this;
  }

  @Override
  public String replicaSql() {
    return MysqlHeartbeat.script(user);
  }

  @Override
  public MysqlChangeTable changeTable(String name) {
    TableColumns rows = requiredTable();
    return new MysqlChangeTable(url, name, user, password)
        .watch(rows.table(), WatchedKey.EXACT + rows.key());
  }

  /** Returns a feed from the binary log that watches the {@link #table}, with the same login. */
  public MysqlBinlog binlog() {
    TableColumns rows = requiredTable();
    return new MysqlBinlog(url, user, password).watch(rows.table(), WatchedKey.EXACT + rows.key());
  }

  @Override
  public String dataset() {
    TableColumns rows = requiredTable();
    return Arrays.asList(
            "mysql/1", url, user, rows.table(), rows.key(), rows.columns(), rows.json())
        .toString();
  }

  @Override
  public OpenSource openSource() {
    MysqlLogin login = new MysqlLogin(url, user, password);
    MysqlPrimary primary = new MysqlPrimary(login);
    RowQuery query = new RowQuery(requiredTable(), null);
    Allowance allowance = new Allowance();
    OpenSource source =
        fetchesBy(login, primary, () -> new RowLink(primary.connect(), query, allowance));
    if (replicaUrls.isEmpty()) {
      return source;
    }
    Heartbeat heartbeat = Heartbeat.of(login.identity(), login.toString());
    RowQuery dated = new RowQuery(requiredTable(), heartbeat);
    List<ReadReplica> replicas = new ArrayList<>();
    for (String replicaUrl : replicaUrls) {
      MysqlLogin copy = new MysqlLogin(replicaUrl, user, password);
      StrayWrites strays = new StrayWrites(primary);
      Callable<Connection> connector = () -> MysqlHeartbeat.connectToReplica(copy, strays);
      OpenSource fetches =
          fetchesBy(copy, primary, () -> new RowLink(connector.call(), null, dated, allowance));
      replicas.add(
          new ReadReplica(
              copy.toString(),
              fetches,
              connector,
              MysqlHeartbeat.query(heartbeat),
              Replication::requireNoFilter));
    }
    return new ReplicaSource(source, heartbeat, () -> MysqlHeartbeat.open(primary), replicas);
  }

  private OpenSource fetchesBy(
      MysqlLogin login, MysqlPrimary primary, Callable<FetchThreads.Link> links) {
    var source =
        new FetchThreads(
            "tailblame-mysql", dataset(), connections, login.name.links(links), primary.watch);
    source.warmUp();
    return source;
  }

  private TableColumns requiredTable() {
    if (table == null) {
      throw new IllegalStateException("this backend has no table");
    }
    return table;
  }
}
