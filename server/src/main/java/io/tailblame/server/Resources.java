package io.tailblame.server;

import io.tailblame.server.config.ConfigException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Things to close, last first. Any thread may call it. */
final class Resources implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Resources.class);

  private final Deque<AutoCloseable> open = new ArrayDeque<>();

  /** Starts a process. If that fails, what it had opened is closed. */
  static <T> T opening(Function<Resources, T> start) {
    Resources resources = new Resources();
    try {
      return start.apply(resources);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      resources.close();
      throw new ConfigException(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      resources.close();
      throw e;
    }
  }

  synchronized <T extends AutoCloseable> T own(T resource) {
    open.push(resource);
    return resource;
  }

  synchronized <T> List<T> ofType(Class<T> type) {
    return open.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Closes one of them now. */
  void release(Resources part) {
    synchronized (this) {
      open.remove(part);
    }
    part.close();
  }

  @Override
  public synchronized void close() {
    while (!open.isEmpty()) {
      try {
        open.pop().close();
      } catch (Exception e) {
        LOG.warn("Something did not close cleanly", e);
      }
    }
  }
}
