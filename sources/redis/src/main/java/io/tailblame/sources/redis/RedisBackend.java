package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Secret;
import io.tailblame.sources.support.UncachedNames;
import io.tailblame.time.Clock;
import java.net.URI;
import java.net.URL;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.util.JedisURIHelper;

/**
 * The strings in a Redis or Valkey primary or cluster, version 7 or later. For one thread at a
 * time.
 *
 * <pre>{@code
 * RedisBackend stock = RedisBackend.at("redis://stock.internal:6379").prefix("stock:");
 * OpenSource source = stock.openSource();
 * OpenFeed feed = stock.openFeed();
 * }</pre>
 */
public final class RedisBackend {
  static final int TIMEOUT_MILLIS = 2000;

  private static final Pattern URL =
      Pattern.compile("rediss?://([\\w.-]+|\\[[0-9a-fA-F:.]+])(:\\d{1,5})?(/\\d{0,9})?");

  private final URI url;
  private final Authority authority;
  private @Nullable String user;
  private @Nullable Supplier<String> password;
  private ClientTls tls = ClientTls.JVM;
  private NameWatch.Resolver resolver = UncachedNames.SYSTEM;
  private String prefix = "";
  private int connections = 4;
  private boolean cluster;

  private RedisBackend(URI url, Authority authority) {
    this.url = url;
    this.authority = authority;
  }

  /** Takes {@code redis://host:port/database}, or {@code rediss://} for TLS. */
  public static RedisBackend at(String url) {
    Authority authority =
        URL.matcher(url).matches() ? Authority.of(URI.create(url), Protocol.DEFAULT_PORT) : null;
    if (authority == null) {
      throw new IllegalArgumentException(
          "write redis://host:port/database, and give any user and password separately");
    }
    return new RedisBackend(URI.create(url), authority);
  }

  public RedisBackend user(String user) {
    this.user = user;
    return this;
  }

  public RedisBackend password(String password) {
    return password(() -> password);
  }

  /** Sets a password that is asked for at each login, such as {@link Secret#inFile}. */
  public RedisBackend password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  /** Sets the certificates for a {@code rediss} URL. The default is the JVM's. */
  public RedisBackend tls(ClientTls tls) {
    if (!JedisURIHelper.isRedisSSLScheme(url)) {
      throw new IllegalArgumentException("this URL has no TLS; start it with rediss://");
    }
    this.tls = tls;
    return this;
  }

  RedisBackend resolver(NameWatch.Resolver resolver) {
    this.resolver = resolver;
    return this;
  }

  /** Puts this before every key. The feed then hears only of keys that start with it. */
  public RedisBackend prefix(String prefix) {
    this.prefix = prefix;
    return this;
  }

  /** Says that the URL leads to any node of a cluster, which then names the others. */
  public RedisBackend cluster() {
    cluster = true;
    return this;
  }

  /** Sets the most connections that the source opens to each primary. The default is 4. */
  public RedisBackend connections(int connections) {
    this.connections = connections;
    return this;
  }

  /** Returns a source, which at once tries its first connection in the background. */
  public OpenSource openSource() {
    return openSource(new Allowance());
  }

  OpenSource openSource(Allowance allowance) {
    String keyPrefix = prefix;
    String dataset = dataset();
    int maxLinks = connections;
    Function<RedisLogin, FetchThreads> open =
        login -> {
          Primary primary = new Primary(login);
          var links = login.name.links(RedisLink.opener(primary, keyPrefix, allowance));
          var threads = new FetchThreads("tailblame-redis", dataset, maxLinks, links, primary);
          threads.warmUp();
          return threads;
        };
    UserMark mark = UserMark.of(user);
    return cluster
        ? new ClusterSource(
            login(), prefix.getBytes(UTF_8), dataset, feedDataset(), mark, open::apply)
        : new RedisSource(open.apply(login()), feedDataset(), mark);
  }

  /** Returns every setting that decides the values. The user does, since it may be denied some. */
  public String dataset() {
    return feedDataset() + " " + user;
  }

  /** Returns the settings on which a server and the relay that it reads must agree. */
  public String feedDataset() {
    return url + " " + prefix;
  }

  /**
   * Returns a feed that connects in the background, and again whenever it must. It renews only what
   * {@link #openSource} has read, since only that knows when a key expires.
   */
  public OpenFeed openFeed() {
    return openFeed(/* standsIn= */ false);
  }

  OpenFeed openFeed(boolean standsIn) {
    byte[] keyPrefix = prefix.getBytes(UTF_8);
    Allowance allowance = new Allowance();
    Function<RedisLogin, OpenFeed> follow =
        login -> {
          Primary primary = new Primary(login);
          Headroom headroom = new Headroom(standsIn);
          return Follower.start(
              login.toString(),
              log -> new Tracking(primary, keyPrefix, log, allowance, headroom, Clock.SYSTEM));
        };
    return new RedisFeed(
        cluster ? new ClusterFeed(login(), follow) : follow.apply(login()), feedDataset());
  }

  Primary primary() {
    return new Primary(login());
  }

  private RedisLogin login() {
    ClientTls used = JedisURIHelper.isRedisSSLScheme(url) ? tls : null;
    return new RedisLogin(
        authority, JedisURIHelper.getDBIndex(url), user, password, used, resolver);
  }
}
