package io.tailblame;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;

/**
 * One kind of page, such as a product page or a checkout. It is immutable: each method returns a
 * changed copy, or throws {@link IllegalArgumentException} for a value that is out of range.
 *
 * <pre>{@code
 * cache.setPageKinds(List.of(
 *     PageKind.of("product", ofMillis(150)).priority(1).optional("recommendations", ofMillis(80)),
 *     PageKind.of("checkout", ofMillis(300)).priority(2).deadline(ofSeconds(1)),
 *     PageKind.of("crawler", ofMillis(450))));
 * }</pre>
 */
public final class PageKind {
  final io.tailblame.policy.PageKind settings;

  private PageKind(io.tailblame.policy.PageKind settings) {
    this.settings = settings;
  }

  /**
   * Returns a kind with priority 0, which needs every lookup and keeps its backends' deadlines.
   *
   * @param name 1 to 63 letters, digits, {@code -}, {@code _} or {@code .}
   * @param goal the target for the p99 of its pages' latency
   */
  public static PageKind of(String name, Duration goal) {
    return new PageKind(io.tailblame.policy.PageKind.of(name, NANOSECONDS.convert(goal)));
  }

  /** Replaces the deadline of each backend that its pages look up. The longest is 1.5 s. */
  public PageKind deadline(Duration deadline) {
    if (deadline.isZero()) {
      throw new IllegalArgumentException(
          "page " + settings.name() + ": its deadline must be over 0");
    }
    return new PageKind(settings.withDeadlineNanos(NANOSECONDS.convert(deadline)));
  }

  /** A higher priority matters more. When pages must be refused, the lowest go first. */
  public PageKind priority(int priority) {
    return new PageKind(settings.withPriority(priority));
  }

  /**
   * Lets its pages do without a backend. Read that backend with {@link Page#getPart}.
   *
   * @param wait how long a page waits for that backend, over all its parts: at most 1.5 s. With no
   *     wait, a page gets only what is cached.
   */
  public PageKind optional(String backend, Duration wait) {
    if (NANOSECONDS.convert(wait) > io.tailblame.policy.PageKind.MAX_DEADLINE_NANOS) {
      throw new IllegalArgumentException(
          "page %s: it can wait at most 1.5 s for %s".formatted(settings.name(), backend));
    }
    return new PageKind(settings.withOptional(backend, NANOSECONDS.convert(wait)));
  }

  @Override
  public String toString() {
    return settings.toString();
  }
}
