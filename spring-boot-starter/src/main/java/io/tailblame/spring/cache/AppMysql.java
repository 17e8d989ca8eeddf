package io.tailblame.spring.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tailblame.sources.mysql.MysqlBinlog;
import io.tailblame.sources.mysql.MysqlChangeTable;
import io.tailblame.sources.support.sql.Jdbc;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** An app's MySQL or MariaDB. The feed uses MariaDB's driver, whichever the app uses. */
final class AppMysql implements AppDatabase {
  /** The TLS options of MySQL's driver, and their names in MariaDB's. */
  private static final Map<String, String> RENAMED =
      Map.of(
          "trustCertificateKeyStoreUrl", "trustStore",
          "trustCertificateKeyStorePassword", "trustStorePassword",
          "trustCertificateKeyStoreType", "trustStoreType",
          "clientCertificateKeyStoreUrl", "keyStore",
          "clientCertificateKeyStorePassword", "keyStorePassword",
          "clientCertificateKeyStoreType", "keyStoreType",
          "tlsVersions", "enabledSslProtocolSuites",
          "enabledTLSProtocols", "enabledSslProtocolSuites",
          "tlsCiphersuites", "enabledSslCipherSuites",
          "enabledSSLCipherSuites", "enabledSslCipherSuites");

  /** The only options that the feeds are given: how to reach the server, and to log in. */
  private static final Pattern OF_LOGIN =
      Pattern.compile(
          "(?i).*(ssl|tls|trust|keyStore|publicKey).*|user|password|keyPassword|assumePrimary"
              + "|credentialType|userKey|pwdKey|restrictedAuth|servicePrincipalName|jaas.*"
              + "|accessKeyId|secretKey|region|localSocket(Address)?|pipe|tcp.*|initSql");

  /** A login is shown only the tables on which it has some right. */
  private static final String NAMESAKE =
      """
      SELECT 1 FROM information_schema.TABLES WHERE TABLE_NAME = ? AND TABLE_SCHEMA <> ?
        AND TABLE_SCHEMA NOT IN ('mysql', 'sys', 'information_schema', 'performance_schema') LIMIT 1
      """;

  /** Each of the two databases takes the other's limit on the wait for a comment. */
  private static final String BRIEF =
      "/*M! SET STATEMENT lock_wait_timeout = 1 FOR */ %s /*+ SET_VAR(lock_wait_timeout = 1) */ %s `%s`.%s";

  /**
   * With no further right, this shows the statements of the app's user, but no idle transaction.
   * Only MariaDB numbers its statements.
   */
  private static final String UNDER_WAY =
      """
      SELECT CONCAT_WS(' ', ID, CRC32(INFO) /*M! , QUERY_ID */) FROM information_schema.PROCESSLIST
      WHERE COMMAND IN ('Query', 'Execute', 'Bulk_execute', 'Killed') AND ID <> CONNECTION_ID()
      """;

  /** Any user can see a named lock, but only by its name, and one session at a time holds it. */
  private static final int MARKS = 512;

  private static final String MARKS_HOLDERS =
      IntStream.range(0, MARKS)
          .mapToObj(mark -> "IS_USED_LOCK('%s')".formatted(markOf(mark)))
          .collect(joining(", ", "SELECT ", ""));

  private static final String ASSUME_PRIMARY = "assumePrimary";

  /** Whether a change table's feed will be refused, since nothing shows that this is a primary. */
  final boolean mayBeHiddenReplica;

  private final String database;
  private final JdbcUrl url;

  AppMysql(JdbcUrl apps, Map<String, String> poolsOptions, Connection connection)
      throws SQLException {
    Map<String, String> options = new LinkedHashMap<>(apps.options());
    if (connection.getMetaData().getDriverName().startsWith("MySQL")) {
      // Only MySQL's driver decodes its URL, and lets the pool's options outrank it.
      options.replaceAll((name, value) -> URLDecoder.decode(value, UTF_8));
      options.putAll(poolsOptions);
      options = translate(options, isEncrypted(connection));
    } else {
      poolsOptions.forEach(options::putIfAbsent);
    }
    if (!options.containsKey("socketFactory")) { // That may take options of any name.
      options.keySet().removeIf(name -> !OF_LOGIN.matcher(name).matches());
    }
    options.forEach(
        (name, value) -> {
          if (value.contains("&")) {
            throw new IllegalStateException(
                "the change table's reader cannot be given the pool's option %s; take the & out of its value"
                    .formatted(name));
          }
        });
    database = Jdbc.ask(connection, "SELECT DATABASE()");
    String server = apps.address().replaceFirst("(//[^/]*).*", "$1/");
    url = new JdbcUrl(server + database, options);
    mayBeHiddenReplica =
        !Boolean.parseBoolean(options.get(ASSUME_PRIMARY)) && hidesReplication(connection);
  }

  private static boolean hidesReplication(Connection connection) {
    try {
      Jdbc.execute(connection, "/*!80000 SHOW REPLICA STATUS */ /*M! DO 0 */");
      return false;
    } catch (SQLException e) {
      return "42000".equals(e.getSQLState());
    }
  }

  private static boolean isEncrypted(Connection connection) throws SQLException {
    return Jdbc.rows(connection, "SHOW SESSION STATUS LIKE 'Ssl_cipher'").stream()
        .anyMatch(row -> !row.get(1).isEmpty());
  }

  /**
   * Returns options of MySQL's driver as MariaDB's takes them.
   *
   * @param encrypted whether the app got TLS, since MariaDB's driver cannot merely prefer it
   */
  static Map<String, String> translate(Map<String, String> mysqls, boolean encrypted) {
    Map<String, String> options = new LinkedHashMap<>();
    mysqls.forEach((name, value) -> options.put(RENAMED.getOrDefault(name, name), value));
    List.of("useSSL", "requireSSL", "verifyServerCertificate").forEach(options::remove);
    String mode = mysqls.getOrDefault("sslMode", olderMode(mysqls));
    options.put(
        "sslMode",
        switch (mode.toUpperCase(Locale.ROOT)) {
          case "DISABLED" -> "disable";
          case "PREFERRED" -> encrypted ? "trust" : "disable";
          case "REQUIRED" -> "trust";
          case "VERIFY_CA" -> "verify-ca";
          default -> "verify-full";
        });
    return options;
  }

  /** Returns the mode that MySQL's driver takes from its older options. */
  private static String olderMode(Map<String, String> options) {
    if (!isYes(options.getOrDefault("useSSL", "true"))) {
      return "DISABLED";
    }
    if (isYes(options.getOrDefault("verifyServerCertificate", "false"))) {
      return "VERIFY_CA";
    }
    return isYes(options.getOrDefault("requireSSL", "false")) ? "REQUIRED" : "PREFERRED";
  }

  private static boolean isYes(String value) {
    return value.matches("(?i)true|yes");
  }

  @Override
  public AppFeeds feeds(
      String name, AppLogin login, CacheableProperties properties, OwnConnections connections) {
    return new MysqlFeeds(this, name, login, properties.mysql(), connections);
  }

  TriggerFeeds triggers(String name, AppLogin login, boolean assumePrimary) {
    String text = (assumePrimary ? url.with(ASSUME_PRIMARY, "true") : url).text();
    return new TriggerFeeds(
        name, table -> login.into(MysqlChangeTable.at(text, table)), this::guarded);
  }

  /** Returns a feed that watches nothing yet. */
  MysqlBinlog binlog(AppLogin apps, CacheableProperties.Mysql settings) {
    String own = settings.binlogUser();
    return own == null
        ? MysqlBinlog.at(url.text()).user(apps.user()).password(apps.password())
        : MysqlBinlog.at(url.withoutLogin().text()).user(own).password(settings.binlogPassword());
  }

  boolean has(Connection connection, String table) throws SQLException {
    String query =
        "SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?";
    return !Jdbc.rows(connection, query, database, table).isEmpty();
  }

  /** Has a statement such as {@code INSERT INTO t} name its database, and wait only briefly. */
  String guarded(String write) {
    String[] words = write.split(" ", 3);
    return BRIEF.formatted(words[0], words[1], database.replace("`", "``"), words[2]);
  }

  @Override
  public String resolve(Connection apps, String table) {
    return table; // The feed's URL names the database of the app's sessions.
  }

  @Override
  public boolean dependsOnSession(Connection apps, String table) {
    return true;
  }

  @Override
  public boolean hasNamesake(Connection connection, String fullName) throws SQLException {
    return !Jdbc.rows(connection, NAMESAKE, fullName.replace("`", ""), database).isEmpty();
  }

  @Override
  public String adviceOnNamesake(String table) {
    return "the app's user can also read a table %s in another database, which is not watched. If the app does not use it, take that right away"
        .formatted(table);
  }

  @Override
  public boolean holdFlag(Connection connection, String table, Runnable meanwhile)
      throws SQLException {
    if (!"1".equals(Jdbc.ask(connection, "SELECT GET_LOCK(?, 0)", flagOf(table)))) {
      return false;
    }
    meanwhile.run();
    Jdbc.execute(connection, "DO RELEASE_LOCK('%s')".formatted(flagOf(table)));
    return true;
  }

  /** It first frees a lock that was left to this session by a statement that was killed. */
  @Override
  public boolean isFlagHeld(Connection connection, String table) throws SQLException {
    String flag = flagOf(table);
    return "0"
        .equals(
            Jdbc.rows(connection, "SELECT RELEASE_LOCK(?), IS_FREE_LOCK(?)", flag, flag)
                .get(0)
                .get(1));
  }

  @Override
  public Set<String> workUnderWay(Connection connection) throws SQLException {
    Set<String> work = new HashSet<>();
    Jdbc.rows(connection, UNDER_WAY).forEach(row -> work.add(row.get(0)));
    List<String> holders = Jdbc.rows(connection, MARKS_HOLDERS).get(0);
    for (int mark = 0; mark < MARKS; mark++) {
      if (!holders.get(mark).isEmpty()) {
        work.add(holders.get(mark) + " holds " + mark);
      }
    }
    return work;
  }

  /** If every mark is taken, the session waits for a transaction that has one to end. */
  @Override
  public Runnable markTransaction(Connection connection) throws SQLException {
    for (int tries = 0; ; tries++) {
      String mark = markOf(ThreadLocalRandom.current().nextInt(MARKS));
      int waitSeconds = tries / MARKS;
      if ("1".equals(Jdbc.ask(connection, "SELECT GET_LOCK(?, ?)", mark, waitSeconds))) {
        return () -> {
          try {
            Jdbc.execute(connection, "DO RELEASE_LOCK('%s')".formatted(mark));
          } catch (SQLException lost) {
            // The lock ends with its session.
          }
        };
      }
    }
  }

  private static String markOf(int number) {
    return "tailblame_writing_" + number;
  }

  /** A lock's name is the whole server's. */
  private String flagOf(String table) {
    return "tailblame_unsent_%08x".formatted((database + '.' + table).hashCode());
  }

  @Override
  public boolean isLockTimeout(SQLException failure) {
    return failure.getErrorCode() == 1205;
  }
}
