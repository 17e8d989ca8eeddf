package io.tailblame.spring;

import io.tailblame.Page;
import io.tailblame.Tailblame;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.springframework.web.filter.OncePerRequestFilter;

/**
 * Makes each web request one page, bound to whichever container thread is handling it. An
 * asynchronous request keeps its page until its last dispatch, or until it completes without one.
 */
final class PageFilter extends OncePerRequestFilter {
  private static final String ATTRIBUTE = Page.class.getName();

  private final Tailblame cache;

  PageFilter(Tailblame cache) {
    this.cache = cache;
  }

  @Override
  protected boolean shouldNotFilterAsyncDispatch() {
    return false;
  }

  @Override
  protected void doFilterInternal(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws ServletException, IOException {
    Page page = request.getAttribute(ATTRIBUTE) instanceof Page open ? open : cache.openPage();
    request.setAttribute(ATTRIBUTE, page);
    try (Page.Binding binding = page.bind()) {
      chain.doFilter(request, response);
    } finally {
      if (request.isAsyncStarted()) {
        request.getAsyncContext().addListener(new CloseAtEnd(page));
      }
      // Spring's own test also covers a dispatch that has been asked for and has yet to run.
      if (request.isAsyncStarted() || isAsyncStarted(request)) {
        page.send();
      } else {
        request.removeAttribute(ATTRIBUTE);
        page.close();
      }
    }
  }

  /** The container completes a request after a timeout or an error too. */
  private record CloseAtEnd(Page page) implements AsyncListener {
    @Override
    public void onComplete(AsyncEvent event) {
      page.close();
    }

    @Override
    public void onTimeout(AsyncEvent event) {}

    @Override
    public void onError(AsyncEvent event) {}

    @Override
    public void onStartAsync(AsyncEvent event) {}
  }
}
