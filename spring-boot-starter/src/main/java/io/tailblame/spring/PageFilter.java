package io.tailblame.spring;

import io.tailblame.AsideCache;
import io.tailblame.Page;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.LookupException.Kind;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.springframework.http.MediaType;
import org.springframework.util.StringUtils;
import org.springframework.web.context.request.async.WebAsyncUtils;
import org.springframework.web.filter.OncePerRequestFilter;

/**
 * Makes each web request one page, bound to whichever container thread is handling it. An
 * asynchronous request keeps its page until its last dispatch, or until it completes without one. A
 * stream is timed only until it begins. A request that fails with an overloaded lookup gets a 503.
 */
final class PageFilter extends OncePerRequestFilter {
  private static final String ATTRIBUTE = Page.class.getName();

  /** A chain of causes may be a loop. */
  private static final int MAX_CAUSES = 16;

  /** Tells how long a request that is just beginning has waited in an overloaded server. */
  interface QueueWaits {
    QueueWaits UNKNOWN = request -> Duration.ZERO;

    Duration of(ServletRequest request);
  }

  private final PageRoutes routes;
  private final QueueWaits waits;

  PageFilter(PageRoutes routes, QueueWaits waits) {
    this.routes = routes;
    this.waits = waits;
  }

  @Override
  protected boolean shouldNotFilterAsyncDispatch() {
    return false;
  }

  @Override
  protected void doFilterInternal(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws ServletException, IOException {
    RequestPage held =
        request.getAttribute(ATTRIBUTE) instanceof RequestPage open
            ? open
            : new RequestPage(routes.open(request, waits.of(request)));
    Page page = held.page;
    request.setAttribute(ATTRIBUTE, held);
    WebAsyncUtils.getAsyncManager(request).registerCallableInterceptor(ATTRIBUTE, held);
    try (Page.Binding binding = page.bind()) {
      chain.doFilter(request, new StreamWatch(request, response, page));
      if (response.getStatus() >= HttpServletResponse.SC_INTERNAL_SERVER_ERROR) {
        AsideCache.endedInError(page);
      }
    } catch (ServletException | RuntimeException failure) {
      AsideCache.endedInError(page);
      if (!isOverload(failure) || response.isCommitted() || request.isAsyncStarted()) {
        throw failure;
      }
      // The container's log and error page would cost more than the page that was refused.
      response.reset();
      response.setStatus(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
    } finally {
      if (request.isAsyncStarted()) {
        request.getAsyncContext().addListener(new CloseAtEnd(held));
      }
      // Spring's own test also covers a dispatch that has been asked for and has yet to run.
      if (request.isAsyncStarted() || isAsyncStarted(request)) {
        page.send();
        if (response.isCommitted() || isEventStream(response)) {
          page.stopTiming();
        }
      } else {
        request.removeAttribute(ATTRIBUTE);
        held.endRequest();
      }
    }
  }

  private static boolean isOverload(Exception failure) {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSES)
        .anyMatch(
            cause -> cause instanceof LookupException lookup && lookup.kind() == Kind.OVERLOADED);
  }

  /** Such a stream may have nothing to send for a long time. */
  private static boolean isEventStream(HttpServletResponse response) {
    return StringUtils.startsWithIgnoreCase(
        response.getContentType(), MediaType.TEXT_EVENT_STREAM_VALUE);
  }

  /** Takes a body that is written while its request is asynchronous for a stream. */
  private static final class StreamWatch extends HttpServletResponseWrapper {
    private final HttpServletRequest request;
    private final Page page;

    StreamWatch(HttpServletRequest request, HttpServletResponse response, Page page) {
      super(response);
      this.request = request;
      this.page = page;
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
      stopTimingAStream();
      return super.getOutputStream();
    }

    @Override
    public PrintWriter getWriter() throws IOException {
      stopTimingAStream();
      return super.getWriter();
    }

    private void stopTimingAStream() {
      if (request.isAsyncStarted()) {
        page.stopTiming();
      }
    }
  }

  /** The container completes a request after a timeout or an error too. */
  private record CloseAtEnd(RequestPage page) implements AsyncListener {
    @Override
    public void onComplete(AsyncEvent event) {
      page.endRequest();
    }

    @Override
    public void onTimeout(AsyncEvent event) {}

    @Override
    public void onError(AsyncEvent event) {}

    @Override
    public void onStartAsync(AsyncEvent event) {}
  }
}
