package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.source.Fault;
import io.tailblame.sources.mysql.internal.LoginSockets;
import io.tailblame.sources.support.LinkSockets;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Password;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.net.URL;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.Driver;
import org.mariadb.jdbc.export.SslMode;

/** Opens connections to one server, and words its errors. Any thread may call it. */
final class MysqlLogin {
  private static final Pattern URL =
      Pattern.compile(
          "jdbc:(?:mysql|mariadb)://([\\w.-]+|\\[[\\w:.]+])((?::\\d{1,5})?/[^/?@]+(\\?.*)?)");

  /** These follow the URL's own options, and so outrank them. */
  private static final String FIXED_OPTIONS =
      "allowLocalInfile=false&useServerPrepStmts=false&pool=false&autocommit=true&defaultFetchSize=0"
          + "&tinyInt1isBit=false&yearIsDateType=false&dumpQueriesOnException=false"
          + "&createDatabaseIfNotExist=false";

  /**
   * Whatever the server's defaults, every process reads the same values, and only committed ones.
   */
  private static final List<String> SESSION =
      List.of(
          "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
          """
          SET time_zone = '+00:00', sql_mode = 'STRICT_ALL_TABLES', sql_select_limit = 4294967295,
            sql_big_selects = 1, sql_safe_updates = 0, completion_type = 0, lock_wait_timeout = 10,
            innodb_lock_wait_timeout = 10, autocommit = 1, sql_quote_show_create = 1
          """);

  /** The wait for each reply until a connection is ready, during which it holds a thread. */
  private static final String LOGIN_MILLIS = "2000";

  private static final int SILENCE_MILLIS = 15_000;

  /** The server ran out of time, memory or connections. */
  private static final Set<Integer> OVERLOADS =
      Set.of(1037, 1040, 1041, 1203, 1205, 1226, 1969, 3024);

  /** Errors about the set-up that have no class of their own. Other messages can quote a row. */
  private static final Set<Integer> QUOTABLE =
      Set.of(1129, 1130, 1290, 1356, 1449, 1665, 3118, 3159, 4151);

  private static final Set<Integer> DENIALS = Set.of(1044, 1045, 1142, 1143, 1227);

  final NameWatch name;
  private final String url;
  private final String host;
  private final String afterHost;
  private final @Nullable String user;
  private final Password password;
  private final LoginGate gate;

  MysqlLogin(String url, @Nullable String user, @Nullable Supplier<String> password) {
    Matcher parts = parse(url);
    this.url = url;
    this.user = user;
    this.password = new Password(withoutOptions(url), password);
    host = parts.group(1);
    afterHost = parts.group(2) + (parts.group(3) == null ? "?" : "&") + FIXED_OPTIONS;
    name = new NameWatch(host);
    gate = LoginGate.of(host + afterHost.substring(0, afterHost.indexOf('/')));
  }

  /** Returns the URL, or throws without quoting it, since it may hold a password. */
  static String checkUrl(String url) {
    Matcher parts = parse(url);
    try {
      Configuration.parse("jdbc:mariadb://" + parts.group(1) + parts.group(2));
      return url;
    } catch (SQLException | RuntimeException e) {
      throw new IllegalArgumentException(
          "an option of the URL has a value that MariaDB Connector/J does not take");
    }
  }

  private static Matcher parse(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "write jdbc:mysql://host:port/database with one host, and give the user and password separately");
    }
    return parts;
  }

  static String withoutOptions(String url) {
    return url.replaceFirst("\\?.*", "");
  }

  /** Returns whether the URL declares that it leads to the server which takes the writes. */
  boolean assumesPrimary() {
    return url.matches("(?i).*[?&]assumePrimary=true(&.*)?");
  }

  /** Returns something that is equal for every login with this URL and user. */
  Object identity() {
    return Arrays.asList(url, user);
  }

  /** Returns a connection whose session is set up. */
  Connection connect() throws SQLException {
    Connection connection = logIn();
    try {
      for (String statement : SESSION) {
        Jdbc.execute(connection, statement);
      }
      connection.setNetworkTimeout(Runnable::run, SILENCE_MILLIS);
      return connection;
    } catch (SQLException e) {
      Jdbc.closeQuietly(connection);
      throw e;
    }
  }

  Connection logIn() throws SQLException {
    LinkSockets sockets = LinkSockets.current(); // The gate logs in on another thread.
    String reachable = name.reachable(host);
    String dialled =
        "jdbc:mariadb://"
            + (reachable.equals(host) || verifiesName() ? host : reachable)
            + afterHost;
    return password.use(
        text -> {
          Properties options = new Properties();
          // With this limit the driver would break off a late handshake. The socket has its own.
          options.setProperty("connectTimeout", "0");
          options.setProperty("socketTimeout", LOGIN_MILLIS);
          options.setProperty("user", requireNonNullElse(user, System.getProperty("user.name")));
          options.setProperty("password", requireNonNullElse(text, ""));
          options.setProperty("socketFactory", LoginSockets.class.getName());
          return gate.pass(
              () -> {
                LoginSockets.route(host, reachable);
                return sockets.during(() -> new Driver().connect(dialled, options));
              });
        },
        failure -> failure instanceof SQLException error && "28000".equals(error.getSQLState()));
  }

  private boolean verifiesName() throws SQLException {
    return Configuration.parse("jdbc:mariadb://" + host + afterHost).sslMode()
        == SslMode.VERIFY_FULL;
  }

  static boolean isFromServer(SQLException error) {
    return error.getErrorCode() >= 1000;
  }

  /** Returns whether the server refused a statement for want of a right. */
  static boolean isDenial(SQLException error) {
    return DENIALS.contains(error.getErrorCode());
  }

  /**
   * Returns the refusal that an error from the server amounts to.
   *
   * @throws SQLException if the error is not the server's, which may then still be at work
   */
  static Refusal refusal(SQLException error) throws SQLException {
    if (!isFromServer(error)) {
      throw error;
    }
    int code = error.getErrorCode();
    boolean overload = OVERLOADS.contains(code);
    boolean quotable =
        overload
            || QUOTABLE.contains(code)
            || String.valueOf(error.getSQLState()).matches("(08|28|3D|42).*");
    String message = String.valueOf(error.getMessage()).replaceFirst("^\\(conn=-?\\d+\\) ", "");
    return new Refusal(
        overload ? Fault.OVERLOAD : Fault.KEY,
        "MySQL error " + code + (quotable ? ": " + message : ""));
  }

  @Override
  public String toString() {
    return withoutOptions(url);
  }
}
