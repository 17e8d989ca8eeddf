package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tailblame.data.Key;
import io.tailblame.sources.postgres.driver.NameVerifier;
import io.tailblame.sources.postgres.driver.Sockets;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Password;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.sources.support.UncachedNames;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.util.HostSpec;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/** Opens connections to one database, and words its errors. Safe to share among threads. */
final class Database {
  private static final Pattern URL =
      Pattern.compile("jdbc:postgresql://[\\w.,:\\[\\]-]+/[^/?@]*(\\?.*)?");

  /** The classes of error that are about the set-up. Other messages can quote a row. */
  private static final Set<String> QUOTABLE =
      Set.of("08", "0A", "25", "28", "3D", "3F", "42", "53", "55", "57");

  /**
   * These follow the URL's own options, and so outrank them. A batch of statements must reach the
   * server in one piece, with none prepared, and a column must read as it prints. {@link Hosts}
   * finds the primary.
   */
  private static final String FIXED_OPTIONS =
      "stringtype=varchar&prepareThreshold=0&autosave=never&binaryTransfer=false"
          + "&binaryTransferEnable=&targetServerType=any&preferQueryMode=";

  /** The wait for each reply until a connection is ready, during which it holds a thread. */
  private static final int LOGIN_SECONDS = 2;

  private static final int SILENCE_MILLIS = 15_000;

  private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]*");

  static final String STANDBY = "this PostgreSQL is a standby, which may lag; use the primary";
  static final String SUBSCRIBED = "is filled by a subscription, which may lag; use its publisher";

  private static final Shared<Hosts> HOSTS = new Shared<>();

  final NameWatch names;
  private final String url;
  private final @Nullable String user;
  private final Password password;
  private final Hosts hosts;

  Database(String url, @Nullable String user, @Nullable Supplier<String> password) {
    this(url, user, password, UncachedNames.SYSTEM);
  }

  Database(
      String url,
      @Nullable String user,
      @Nullable Supplier<String> password,
      NameWatch.Resolver resolver) {
    this.url = url;
    this.user = user;
    this.password = new Password(toString(), password);
    hosts = sharedHosts();
    names =
        new NameWatch(resolver, hosts.all().stream().map(HostSpec::getHost).toArray(String[]::new));
  }

  private Database(Database whole, HostSpec host) {
    url = whole.urlOf(host);
    user = whole.user;
    password = whole.password;
    names = whole.names;
    hosts = sharedHosts();
  }

  private Hosts sharedHosts() {
    return HOSTS.get(
        loginHash(), () -> new Hosts(requireNonNull(Driver.parseURL(url, null)), this::connectTo));
  }

  /** The driver would put a URL that it cannot parse, password and all, in its message. */
  static void checkUrl(String url) {
    if (!URL.matcher(url).matches() || Driver.parseURL(url, null) == null) {
      throw new IllegalArgumentException(
          "write jdbc:postgresql://host:port/database, and give the user and password separately");
    }
  }

  /** Returns a URL's {@code currentSchema}, if it has one. */
  static @Nullable String searchPath(String url) {
    String path = PGProperty.CURRENT_SCHEMA.getOrNull(requireNonNull(Driver.parseURL(url, null)));
    return path == null || path.isEmpty() ? null : path;
  }

  /** Returns the same database at each of the URL's hosts alone, whether primary or standby. */
  List<Database> hosts() {
    return hosts.all().stream().map(host -> new Database(this, host)).toList();
  }

  boolean hasOneHost() {
    return hosts.all().size() == 1;
  }

  private String urlOf(HostSpec host) {
    int start = url.indexOf("//") + 2;
    return url.substring(0, start) + host + url.substring(url.indexOf('/', start));
  }

  /** Returns a number that is the same for every object with this URL and user. */
  long loginHash() {
    return Key.of(Arrays.asList(url, user).toString()).hash();
  }

  /** See {@link Hosts#requirePrimary}. */
  void requirePrimary(Connection connection, Standing reached) throws SQLException, Refusal {
    hosts.requirePrimary(connection, reached, this::connectTo);
  }

  /** Returns a connection that prepares no statement, so it may be a pooler's. */
  Connection connect() throws SQLException {
    return patient(connectForFetches());
  }

  /** Returns one that goes on waiting for replies as it did in logging in, until told otherwise. */
  Connection connectForFetches() throws SQLException {
    return hosts.connect(this::connectTo);
  }

  private Connection connectTo(HostSpec host) throws SQLException {
    return connect(host, new Properties(), "extended");
  }

  private static Connection patient(Connection connection) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, SILENCE_MILLIS);
    return connection;
  }

  /** A pooler makes up the process ID that it gives a client. */
  static boolean isDirect(Connection connection) throws SQLException {
    int given = connection.unwrap(PGConnection.class).getBackendPID();
    return Jdbc.ask(connection, "SELECT pg_backend_pid()").equals(Integer.toString(given));
  }

  Connection connectForReplication() throws SQLException {
    Properties options = new Properties();
    PGProperty.REPLICATION.set(options, "database");
    return patient(hosts.connect(host -> connect(host, options, "simple")));
  }

  private Connection connect(HostSpec host, Properties options, String queryMode)
      throws SQLException {
    PGProperty.USER.set(options, user);
    PGProperty.APPLICATION_NAME.set(options, "tailblame");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(options, "14");
    PGProperty.CONNECT_TIMEOUT.set(options, LOGIN_SECONDS);
    PGProperty.SOCKET_TIMEOUT.set(options, LOGIN_SECONDS);
    PGProperty.TCP_KEEP_ALIVE.set(options, true);
    Sockets.offerTo(options);
    String fixed = (url.contains("?") ? "&" : "?") + FIXED_OPTIONS + queryMode;
    PGProperty.SSL_HOSTNAME_VERIFIER.set(options, NameVerifier.class.getName());
    options.setProperty(NameVerifier.HOST, ClientTls.certified(host.getHost()));
    String dialled = urlOf(new HostSpec(toDial(host.getHost()), host.getPort())) + fixed;
    return password.use(
        text -> {
          PGProperty.PASSWORD.set(options, text == null ? driversPassword(host, options) : text);
          return requireNonNull(new Driver().connect(dialled, options));
        },
        failure -> failure instanceof SQLException error && isWrongPassword(error));
  }

  /** Prefers a name to an address, which would tell neither SNI nor Kerberos what is meant. */
  private String toDial(String host) {
    String spelling = names.spelling(host);
    return spelling.equals(host) ? names.reachable(host) : spelling;
  }

  /** Has the driver look in its password file under the host as the URL writes it. */
  private @Nullable String driversPassword(HostSpec host, Properties options) {
    return PGProperty.PASSWORD.getOrNull(requireNonNull(Driver.parseURL(urlOf(host), options)));
  }

  /** PgBouncer reports a wrong password as a violation of the protocol. */
  private static boolean isWrongPassword(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("28.*|08P01");
  }

  /** Runs a query outside any transaction, and returns false if the server finds fault with it. */
  static boolean accepts(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try {
      Jdbc.rows(connection, sql, parameters);
      return true;
    } catch (SQLException e) {
      if (isPassing(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Reads an OID, a column's number or an array of either, but for zeros. */
  static List<Long> numbers(String text) {
    return NUMBER.matcher(text).results().map(match -> Long.valueOf(match.group())).toList();
  }

  /** Returns the detail of a message from the server, or an empty string. */
  static String detail(SQLWarning note) {
    ServerErrorMessage said = note instanceof PSQLWarning w ? w.getServerErrorMessage() : null;
    return said == null ? "" : requireNonNullElse(said.getDetail(), "");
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
    return new Refusal(reasonFor(error));
  }

  static boolean isFromServer(SQLException error) {
    return said(error) != null;
  }

  /** Returns whether the server ran out of time, or of a resource. */
  static boolean isOverload(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("57014|55P03|53.*");
  }

  /** Returns whether a fault, or another process, is to blame, so that the next try may do. */
  static boolean isPassing(SQLException error) {
    return !isFromServer(error)
        || String.valueOf(error.getSQLState()).matches("(08|40|53|57).*|55006|55P03");
  }

  /** Words an error without quoting a row. */
  static String reasonFor(SQLException error) {
    ServerErrorMessage said = said(error);
    if (said == null) {
      return Refusal.reasonFor(error);
    }
    return reasonFor(String.valueOf(said.getSQLState()), String.valueOf(said.getMessage()));
  }

  static String reasonFor(String state, String message) {
    boolean quotable = QUOTABLE.contains(state.substring(0, 2));
    return "PostgreSQL error " + state + (quotable ? ": " + message : "");
  }

  private static @Nullable ServerErrorMessage said(SQLException error) {
    return error instanceof PSQLException e ? e.getServerErrorMessage() : null;
  }

  /** Leaves out the URL's options, which may hold a password. */
  @Override
  public String toString() {
    return url.replaceFirst("\\?.*", "");
  }
}
