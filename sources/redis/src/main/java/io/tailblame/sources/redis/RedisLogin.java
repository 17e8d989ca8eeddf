package io.tailblame.sources.redis;

import io.tailblame.source.Fault;
import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.LinkSockets;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Password;
import io.tailblame.sources.support.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.ClientSetInfoConfig;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisSocketFactory;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** Opens connections to one Redis, as one user. Any thread may call it. */
final class RedisLogin {
  /** No server took the connection. */
  static final class Unreached extends JedisConnectionException {
    Unreached(String reason) {
      super(reason);
    }
  }

  /** An error that holds this much of the password's start is taken to quote it. */
  private static final int QUOTED_CHARS = 6;

  final Authority address;
  final int database;
  final @Nullable String user;
  final NameWatch name;

  /** The id that the node must have, if it is one of a cluster. */
  final @Nullable String nodeId;

  /** Where to dial a cluster's node if the name that it announces leads nowhere, or empty. */
  private final String fallbackIp;

  private final NameWatch.Resolver resolver;
  private final Password password;
  private final @Nullable ClientTls tls;

  RedisLogin(
      Authority address,
      int database,
      @Nullable String user,
      @Nullable Supplier<String> password,
      @Nullable ClientTls tls,
      NameWatch.Resolver resolver) {
    this.address = address;
    this.database = database;
    this.user = user;
    this.password = Password.setOnEachServer(toString(), password);
    this.tls = tls;
    this.resolver = resolver;
    nodeId = null;
    fallbackIp = "";
    name = new NameWatch(resolver, address.host());
  }

  private RedisLogin(RedisLogin seed, SlotMap.ClusterNode node) {
    address = node.address();
    database = seed.database;
    user = seed.user;
    password = seed.password;
    tls = seed.tls;
    resolver = seed.resolver;
    nodeId = node.id();
    fallbackIp = node.ip().equals(address.host()) ? "" : node.ip();
    name = new NameWatch(resolver, address.host());
  }

  /** Returns the same login, at one node of a cluster. */
  RedisLogin at(SlotMap.ClusterNode node) {
    return new RedisLogin(this, node);
  }

  /** A node's address may have passed to a node of another cluster. */
  void requireItsNode(Connection connection) throws Refusal {
    if (nodeId != null) {
      connection.sendCommand(Protocol.Command.CLUSTER, "MYID");
      if (!nodeId.equals(connection.getBulkReply())) {
        throw new Refusal(Fault.UNREACHED, "another node now has this address");
      }
    }
  }

  /** Takes the constructor of a kind of connection. */
  <C extends Connection> C open(BiFunction<JedisSocketFactory, JedisClientConfig, C> kind) {
    return password.use(
        text -> {
          try {
            return kind.apply(this::dial, config(text));
          } catch (JedisException e) {
            throw withoutPassword(e, text);
          }
        },
        failure -> String.valueOf(failure.getMessage()).contains("WRONGPASS"));
  }

  /** An error may quote a command's arguments, or the start of them, and a login's are secret. */
  private static JedisException withoutPassword(JedisException failure, @Nullable String password) {
    Throwable error = failure;
    while (error.getCause() != null) {
      error = error.getCause();
    }
    String message = String.valueOf(error.getMessage());
    if (message.matches("(?is)ERR unknown command\\W+HELLO.*")) {
      return new JedisDataException(
          "ERR the server has no HELLO command; use Redis 7 or later, and do not rename HELLO");
    }
    // The other failures have fixed texts, which a weak password may happen to be part of.
    boolean mayQuote =
        error instanceof JedisDataException && !(error instanceof JedisAccessControlException);
    String start =
        password == null ? "" : password.substring(0, Math.min(password.length(), QUOTED_CHARS));
    return mayQuote && !start.isEmpty() && message.contains(start)
        ? new JedisDataException(
            "ERR the server refused the login, in words that may hold a secret")
        : failure;
  }

  /** Returns a connection that dials at its first command, and does not log in. */
  Connection withoutLogin() {
    return new Connection(this::dial);
  }

  /** Sends no {@code CLIENT} command, which the least ACL denies. */
  private JedisClientConfig config(@Nullable String text) {
    return DefaultJedisClientConfig.builder()
        .resp3()
        .clientSetInfoConfig(ClientSetInfoConfig.DISABLED)
        .timeoutMillis(RedisBackend.TIMEOUT_MILLIS)
        .user(user)
        // With no password Jedis would not log in at all. A user that has none takes any.
        .password(user != null && text == null ? "" : text)
        .database(database)
        .build();
  }

  private Socket dial() {
    List<InetAddress> candidates = new ArrayList<>(name.find(address.host()).addresses());
    Collections.shuffle(candidates);
    IOException failure = new UnknownHostException(address.host());
    for (InetAddress candidate : candidates) {
      try {
        return dial(candidate);
      } catch (IOException e) {
        failure = e;
      }
    }
    if (!fallbackIp.isEmpty()) {
      try {
        return dial(InetAddress.getByName(fallbackIp));
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new Unreached("Failed to connect to " + this + ": " + Refusal.reasonFor(failure));
  }

  private Socket dial(InetAddress candidate) throws IOException {
    Socket socket = LinkSockets.open();
    try {
      socket.setKeepAlive(true);
      socket.setTcpNoDelay(true);
      socket.setSoLinger(true, 0); // Logins are too many to each hold a port after they close.
      socket.setSoTimeout(RedisBackend.TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(candidate, address.port()), RedisBackend.TIMEOUT_MILLIS);
      return tls == null ? socket : tls.wrap(socket, address.host());
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public String toString() {
    return "Redis at " + address.host() + ":" + address.port();
  }
}
