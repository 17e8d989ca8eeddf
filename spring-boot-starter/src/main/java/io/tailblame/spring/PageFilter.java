package io.tailblame.spring;

import io.tailblame.Page;
import io.tailblame.Tailblame;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.springframework.web.filter.OncePerRequestFilter;

/**
 * Makes each web request one page, bound to whichever container thread is handling it. An
 * asynchronous request keeps its page until its last dispatch.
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
      if (isAsyncStarted(request)) {
        page.send();
      } else {
        request.removeAttribute(ATTRIBUTE);
        page.close();
      }
    }
  }
}
