package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import java.net.URI;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.SslOptions;
import redis.clients.jedis.util.JedisURIHelper;

/**
 * The strings in a Redis or Valkey primary, version 7 or later. For one thread at a time.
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
  private @Nullable String user;
  private @Nullable String password;
  private String prefix = "";
  private int connections = 4;

  private RedisBackend(URI url) {
    this.url = url;
  }

  /** Takes {@code redis://host:port/database}, or {@code rediss://} for TLS. */
  public static RedisBackend at(String url) {
    if (!URL.matcher(url).matches() || URI.create(url).getHost() == null) {
      throw new IllegalArgumentException(
          "write redis://host:port/database, and give any user and password separately");
    }
    if (URI.create(url).getPort() > 65_535) {
      throw new IllegalArgumentException("write a port up to 65535");
    }
    return new RedisBackend(URI.create(url));
  }

  public RedisBackend user(String user) {
    this.user = user;
    return this;
  }

  public RedisBackend password(String password) {
    this.password = password;
    return this;
  }

  /** Puts this before every key. The feed then hears only of keys that start with it. */
  public RedisBackend prefix(String prefix) {
    this.prefix = prefix;
    return this;
  }

  /** Sets the most connections that the source opens. The default is 4. */
  public RedisBackend connections(int connections) {
    this.connections = connections;
    return this;
  }

  /** Returns a source, which at once tries its first connection in the background. */
  public OpenSource openSource() {
    return openSource(new Allowance());
  }

  OpenSource openSource(Allowance allowance) {
    JedisClientConfig config = config();
    byte[] keyPrefix = prefix.getBytes(UTF_8);
    NameWatch name = new NameWatch(url.getHost());
    var threads =
        new FetchThreads(
            "tailblame-redis",
            dataset(),
            connections,
            name.links(() -> new RedisLink(address(), config, keyPrefix, allowance)));
    threads.warmUp();
    return new RedisSource(threads, feedDataset());
  }

  /** Returns every setting that decides the values. The user does, since it may be denied some. */
  public String dataset() {
    return feedDataset() + " " + user;
  }

  /** Returns the settings on which a server and the relay that it reads must agree. */
  public String feedDataset() {
    return url + " " + prefix;
  }

  /** Returns a feed that connects in the background, and again whenever it must. */
  public OpenFeed openFeed() {
    JedisClientConfig config = config();
    byte[] keyPrefix = prefix.getBytes(UTF_8);
    NameWatch name = new NameWatch(url.getHost());
    return Follower.start(
        url.toString(), name.sessions(log -> new Tracking(address(), config, keyPrefix, log)));
  }

  private HostAndPort address() {
    return new HostAndPort(
        url.getHost(), url.getPort() < 0 ? Protocol.DEFAULT_PORT : url.getPort());
  }

  private JedisClientConfig config() {
    DefaultJedisClientConfig.Builder config =
        DefaultJedisClientConfig.builder()
            .resp3()
            .clientName("tailblame")
            .timeoutMillis(TIMEOUT_MILLIS)
            .user(user)
            .password(password)
            .database(JedisURIHelper.getDBIndex(url));
    if (JedisURIHelper.isRedisSSLScheme(url)) {
      config.sslOptions(SslOptions.builder().build());
    }
    return config.build();
  }
}
