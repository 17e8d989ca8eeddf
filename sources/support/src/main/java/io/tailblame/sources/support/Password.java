package io.tailblame.sources.support;

import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A password that may reach us before it reaches the server. Until the server takes the new
 * password, logins fall back on the last that worked. Any thread may call it.
 */
public final class Password {
  private static final Logger LOG = LoggerFactory.getLogger(Password.class);

  /**
   * Logs in with one password.
   *
   * @param <C> the connection
   * @param <E> how a login fails
   */
  @FunctionalInterface
  public interface Use<C, E extends Exception> {
    C logIn(@Nullable String password) throws E;
  }

  private final String server;
  private final @Nullable Supplier<String> current;
  private final boolean isSetOnEachServer;
  private volatile @Nullable String accepted;
  private volatile @Nullable String superseded;
  private volatile @Nullable String warnedOf;

  /** Takes the server's description for logs, and null for a user that has no password. */
  public Password(String server, @Nullable Supplier<String> current) {
    this(server, current, false);
  }

  private Password(String server, @Nullable Supplier<String> current, boolean isSetOnEachServer) {
    this.server = server;
    this.current = current;
    this.isSetOnEachServer = isSetOnEachServer;
  }

  /** Returns one that still falls back after some server has taken the new password. */
  public static Password setOnEachServer(String server, @Nullable Supplier<String> current) {
    return new Password(server, current, true);
  }

  /** Logs in. {@code isWrong} tells a wrong password from other failures. */
  public <C, E extends Exception> C use(Use<C, E> use, Predicate<Exception> isWrong) throws E {
    String newest = current == null ? null : current.get();
    String last = accepted;
    String earlier = Objects.equals(last, newest) ? superseded : last;
    try {
      C connection = use.logIn(newest);
      superseded = isSetOnEachServer ? earlier : null;
      accepted = newest;
      return connection;
    } catch (Exception e) {
      if (earlier == null || earlier.equals(newest) || !isWrong.test(e)) {
        throw e;
      }
    }
    C connection = use.logIn(earlier);
    if (!Objects.equals(newest, warnedOf)) {
      warnedOf = newest;
      LOG.warn("{} refuses the new password, so logins go on with the one before it", server);
    }
    return connection;
  }
}
