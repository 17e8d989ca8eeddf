package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A list whose items hold their own links, so that moving or removing one takes no search and
 * allocates nothing. One thread at a time may use it.
 */
final class Chain<T> {
  /** An item's place in one chain. */
  static final class Link<T> {
    private final @Nullable T item;
    private Link<T> before = this;
    private Link<T> after = this;

    Link(@Nullable T item) {
      this.item = item;
    }
  }

  private final Link<T> ends = new Link<>(null);
  private int size;

  int size() {
    return size;
  }

  /** The chain must not be empty. */
  T first() {
    return requireNonNull(ends.after.item);
  }

  /** Puts an item last, whether or not it was in the chain. */
  void moveLast(Link<T> link) {
    remove(link);
    link.before = ends.before;
    link.after = ends;
    ends.before.after = link;
    ends.before = link;
    size++;
  }

  void remove(Link<T> link) {
    if (link.after != link) {
      link.before.after = link.after;
      link.after.before = link.before;
      link.before = link;
      link.after = link;
      size--;
    }
  }

  List<T> all() {
    return tail(any -> true, size);
  }

  /** Returns, in order, at most so many of the items that follow the last unwanted item. */
  List<T> tail(Predicate<T> wanted, int most) {
    List<T> tail = new ArrayList<>();
    for (Link<T> at = ends.before;
        at.item != null && tail.size() < most && wanted.test(at.item);
        at = at.before) {
      tail.add(at.item);
    }
    Collections.reverse(tail);
    return tail;
  }
}
