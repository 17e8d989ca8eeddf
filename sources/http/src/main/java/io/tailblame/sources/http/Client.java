package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpCookieStore;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;

/**
 * One backend's own HTTP client, which sends each request once and as written: no retry, redirect,
 * cookie or login. Any thread may call it, and it never blocks them, not even for DNS.
 */
final class Client implements AutoCloseable {
  private static final int MAX_THREADS = 8;
  private static final int MAX_WAITING_REQUESTS = 4096;
  private static final int MAX_ARRIVING_BYTES = 128 << 20;
  private static final long CONNECT_MILLIS = 2000;

  /** Less than common servers allow, so that they do not close a connection just as we reuse it. */
  private static final long IDLE_MILLIS = 4000;

  private final HttpClient jetty = new HttpClient();
  private final Semaphore allowanceBytes = new Semaphore(MAX_ARRIVING_BYTES);
  private final Map<String, String> headers;

  Client(Map<String, String> headers, int connections) {
    this.headers = Map.copyOf(headers);
    QueuedThreadPool threads = new QueuedThreadPool(MAX_THREADS, 2);
    threads.setName("tailblame-http");
    threads.setDaemon(true);
    jetty.setExecutor(threads);
    jetty.setScheduler(new ScheduledExecutorScheduler("tailblame-http-timer", true));
    jetty.getClientConnector().setSelectors(1);
    jetty.setMaxConnectionsPerDestination(connections);
    jetty.setMaxRequestsQueuedPerDestination(MAX_WAITING_REQUESTS);
    jetty.setConnectTimeout(CONNECT_MILLIS);
    jetty.setIdleTimeout(IDLE_MILLIS);
    jetty.setFollowRedirects(false);
    jetty.setHttpCookieStore(new HttpCookieStore.Empty());
    jetty.setUserAgentField(new HttpField(HttpHeader.USER_AGENT, "tailblame"));
    LifeCycle.start(jetty);
    jetty.getContentDecoderFactories().clear();
    jetty.getProtocolHandlers().remove("www-authenticate");
    jetty.getProtocolHandlers().remove("proxy-authenticate");
  }

  /** Returns a request that is abandoned after the timeout, however far it has got. */
  Request request(URI url, long timeoutMillis) {
    return jetty
        .newRequest(url)
        .timeout(timeoutMillis, MILLISECONDS)
        .idleTimeout(timeoutMillis + IDLE_MILLIS, MILLISECONDS)
        .headers(
            fields -> {
              fields.put(HttpHeader.CACHE_CONTROL, "no-cache");
              fields.put(HttpHeader.ACCEPT_ENCODING, "identity");
              headers.forEach(fields::put);
            });
  }

  Body newBody(Body.Limit limit) {
    return new Body(allowanceBytes, limit);
  }

  @Override
  public void close() {
    LifeCycle.stop(jetty);
  }
}
