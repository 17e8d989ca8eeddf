package io.tailblame.spring;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.Page;
import io.tailblame.Tailblame;
import io.tailblame.policy.PageKind;
import jakarta.servlet.http.HttpServletRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.http.server.PathContainer;
import org.springframework.http.server.RequestPath;
import org.springframework.web.util.pattern.PathPattern;
import org.springframework.web.util.pattern.PathPatternParser;
import org.springframework.web.util.pattern.PatternParseException;

/** Opens each request's page, as the kind that its route names. Thread-safe. */
final class PageRoutes implements SmartInitializingSingleton {
  private static final Logger LOG = LoggerFactory.getLogger(PageRoutes.class);

  private record Route(PathPattern pattern, String kind) {}

  private final Tailblame cache;
  private final PageKindChooser chooser;

  /** The most specific come first. */
  private final List<Route> routes = new ArrayList<>();

  private final AtomicLong nextErrorNanos = new AtomicLong(System.nanoTime());

  PageRoutes(Tailblame cache, Map<String, List<String>> pathsByKind, PageKindChooser chooser) {
    this.cache = cache;
    this.chooser = chooser;
    Map<PathPattern, String> kinds = new HashMap<>();
    pathsByKind.forEach(
        (kind, paths) -> {
          for (String path : paths) {
            PathPattern pattern = parse(kind, path.strip());
            String other = kinds.put(pattern, kind);
            if (other != null && !other.equals(kind)) {
              throw new IllegalArgumentException(
                  "tailblame.routes gives %s to both %s and %s".formatted(path, other, kind));
            }
            routes.add(new Route(pattern, kind));
          }
        });
    routes.sort(comparing(Route::pattern, PathPattern.SPECIFICITY_COMPARATOR));
  }

  private static PathPattern parse(String kind, String path) {
    PathPatternParser parser = PathPatternParser.defaultInstance;
    String problem = "it has a space. Put commas between patterns";
    try {
      if (!path.matches(".*\\s/.*")) {
        return parser.parse(parser.initFullPathPattern(path));
      }
    } catch (PatternParseException e) {
      // As the cause, it would have Spring Boot advise a setting of Spring MVC's.
      problem = e.getMessage() + ". If a pattern has a comma, write the patterns as a list";
    }
    throw new IllegalArgumentException(
        "tailblame.routes.%s has the pattern %s: %s".formatted(kind, path, problem));
  }

  /** By now the app's beans have declared any kinds that they declare in code. */
  @Override
  public void afterSingletonsInstantiated() {
    List<String> declared = cache.engine().pageKinds().all().stream().map(PageKind::name).toList();
    for (Route route : routes) {
      if (!declared.contains(route.kind())) {
        throw new IllegalStateException(
            "tailblame.routes.%s names no kind of page. The kinds are %s. Declare it under pages in the fleet file, or in tailblame.pages"
                .formatted(route.kind(), declared));
      }
    }
  }

  /** An edit may remove a kind while the app runs, which must not fail that route's requests. */
  Page open(HttpServletRequest request, Duration queued) {
    String kind = kindOf(request);
    if (kind != null) {
      try {
        return cache.openPage(kind, queued);
      } catch (IllegalArgumentException unknown) {
        logEachMinute(unknown);
      }
    }
    return cache.openPage(queued);
  }

  private @Nullable String kindOf(HttpServletRequest request) {
    String chosen = chooser.kindOf(request);
    if (chosen != null || routes.isEmpty()) {
      return chosen;
    }
    PathContainer path;
    try {
      path =
          RequestPath.parse(request.getRequestURI(), request.getContextPath())
              .pathWithinApplication();
    } catch (IllegalArgumentException malformed) {
      return null; // Refusing it is the app's business.
    }
    for (Route route : routes) {
      if (route.pattern().matches(path)) {
        return route.kind();
      }
    }
    return null;
  }

  private void logEachMinute(IllegalArgumentException unknown) {
    long nowNanos = System.nanoTime();
    long dueNanos = nextErrorNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextErrorNanos.compareAndSet(dueNanos, nowNanos + MINUTES.toNanos(1))) {
      LOG.error("Requests are served as the first kind of page: {}", unknown.getMessage());
    }
  }
}
