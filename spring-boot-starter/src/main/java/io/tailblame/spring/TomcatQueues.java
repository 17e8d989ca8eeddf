package io.tailblame.spring;

import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.catalina.Container;
import org.apache.catalina.Globals;
import org.apache.catalina.WebResourceRoot;
import org.apache.catalina.connector.Connector;
import org.apache.tomcat.util.threads.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Watches the {@link RequestQueue} of each of Tomcat's connectors. It leaves alone a connector that
 * has virtual threads or the app's own executor, or whose queue the app has bounded.
 */
final class TomcatQueues implements PageFilter.QueueWaits {
  /** Is filled at the first request, because a connector has no threads until it starts. */
  private volatile @Nullable Map<Integer, RequestQueue> byPort;

  @Override
  public Duration of(ServletRequest request) {
    Map<Integer, RequestQueue> found = byPort;
    if (found == null) {
      found = findQueues(request.getServletContext());
      byPort = found;
    }
    RequestQueue watched = found.get(request.getLocalPort());
    return Duration.ofNanos(watched == null ? 0 : watched.waitedNanos(System.nanoTime()));
  }

  /** Asks Tomcat itself, since Spring Boot 3 and 4 keep its web server in different packages. */
  private static Map<Integer, RequestQueue> findQueues(ServletContext context) {
    Map<Integer, RequestQueue> found = new HashMap<>();
    if (context.getAttribute(Globals.RESOURCES_ATTR) instanceof WebResourceRoot root) {
      for (Connector connector : Container.getService(root.getContext()).findConnectors()) {
        if (connector.getProtocolHandler().getExecutor() instanceof ThreadPoolExecutor pool
            && pool.getQueue().remainingCapacity() > Integer.MAX_VALUE / 2) {
          found.put(connector.getLocalPort(), new RequestQueue(pool, pool.getQueue()::size));
        }
      }
    }
    return found;
  }
}
