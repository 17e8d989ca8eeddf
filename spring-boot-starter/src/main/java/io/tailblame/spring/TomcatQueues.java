package io.tailblame.spring;

import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.apache.catalina.Container;
import org.apache.catalina.Globals;
import org.apache.catalina.WebResourceRoot;
import org.apache.catalina.connector.Connector;
import org.apache.catalina.core.StandardThreadExecutor;
import org.apache.coyote.ProtocolHandler;
import org.apache.tomcat.util.threads.ThreadPoolExecutor;
import org.apache.tomcat.util.threads.VirtualThreadExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Watches the {@link RequestQueue} of each of Tomcat's connectors. It leaves alone a connector that
 * has Tomcat's virtual threads, or a pool whose queue the app has bounded.
 */
final class TomcatQueues implements PageFilter.QueueWaits {
  /** Is filled at the first request, because a connector has no threads until it starts. */
  private volatile @Nullable Map<Integer, RequestQueue> byPort;

  @Override
  public Duration of(ServletRequest request) {
    Map<Integer, RequestQueue> found = byPort;
    if (found == null) {
      found = findOnce(request.getServletContext());
    }
    RequestQueue watched = found.get(request.getLocalPort());
    return Duration.ofNanos(watched == null ? 0 : watched.waitedNanos(System.nanoTime()));
  }

  private synchronized Map<Integer, RequestQueue> findOnce(ServletContext context) {
    if (byPort == null) {
      byPort = findQueues(context);
    }
    return byPort;
  }

  /** Asks Tomcat itself, since Spring Boot 3 and 4 keep its web server in different packages. */
  private static Map<Integer, RequestQueue> findQueues(ServletContext context) {
    Map<Integer, RequestQueue> found = new HashMap<>();
    if (context.getAttribute(Globals.RESOURCES_ATTR) instanceof WebResourceRoot root) {
      for (Connector connector : Container.getService(root.getContext()).findConnectors()) {
        RequestQueue queue = watch(connector.getProtocolHandler());
        if (queue != null) {
          found.put(connector.getLocalPort(), queue);
        }
      }
    }
    return found;
  }

  private static @Nullable RequestQueue watch(ProtocolHandler http) {
    Executor threads = http.getExecutor();
    if (threads instanceof ThreadPoolExecutor pool) {
      return ifUnbounded(pool, pool.getQueue().remainingCapacity(), pool.getQueue()::size);
    }
    if (threads instanceof java.util.concurrent.ThreadPoolExecutor pool) {
      return ifUnbounded(pool, pool.getQueue().remainingCapacity(), pool.getQueue()::size);
    }
    if (threads instanceof StandardThreadExecutor pool) {
      return ifUnbounded(pool, pool.getMaxQueueSize(), pool::getQueueSize);
    }
    if (threads == null || threads instanceof VirtualThreadExecutor) {
      return null;
    }
    // Tomcat's metrics need the classes above, so only other executors are wrapped.
    CountedExecutor counted = new CountedExecutor(threads);
    http.setExecutor(counted);
    return counted.queue();
  }

  private static @Nullable RequestQueue ifUnbounded(Executor pool, int room, IntSupplier length) {
    return room > Integer.MAX_VALUE / 2 ? new RequestQueue(pool, length) : null;
  }
}
