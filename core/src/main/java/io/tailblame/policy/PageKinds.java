package io.tailblame.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fleet's kinds of page. The first is the <em>main</em> kind, which a page is of unless it names
 * another.
 */
public record PageKinds(List<PageKind> all) {
  public static final int MAX_KINDS = 32;

  /** Stands for the kinds of a fleet that lists none. */
  public static final PageKinds NONE = new PageKinds(List.of());

  private static final PageKind ANY_PAGE = PageKind.of("page", MILLISECONDS.toNanos(150));

  public PageKinds {
    if (all.size() > MAX_KINDS) {
      throw new IllegalArgumentException("a fleet has at most " + MAX_KINDS + " kinds of page");
    }
    if (all.stream().map(PageKind::name).distinct().count() < all.size()) {
      throw new IllegalArgumentException("two kinds of page have the same name");
    }
    all = List.copyOf(all);
  }

  /** Returns the first kind or, if none is listed, a kind that changes nothing. */
  public PageKind main() {
    return all.isEmpty() ? ANY_PAGE : all.get(0);
  }

  /** Returns the kinds after the first that matter at least as much as the first. */
  public List<PageKind> otherVital() {
    return all.stream().skip(1).filter(kind -> rankOf(kind) >= 0).toList();
  }

  public @Nullable PageKind named(String name) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).name().equals(name)) {
        return all.get(i);
      }
    }
    return null;
  }

  /**
   * Returns how many of the listed priorities a kind is above the main kind's, or minus how many
   * below. Servers go by this, so that they agree while an edit of the numbers spreads.
   */
  public int rankOf(PageKind kind) {
    int own = kind.priority();
    int main = main().priority();
    if (own == main) {
      return 0;
    }
    int between = 0;
    for (int i = 0; i < all.size(); i++) {
      int other = all.get(i).priority();
      boolean isBetween = other > Math.min(own, main) && other < Math.max(own, main);
      between += isBetween && isFirstWithItsPriority(i) ? 1 : 0;
    }
    return (1 + between) * Integer.compare(own, main);
  }

  private boolean isFirstWithItsPriority(int index) {
    int priority = all.get(index).priority();
    return all.subList(0, index).stream().noneMatch(earlier -> earlier.priority() == priority);
  }
}
