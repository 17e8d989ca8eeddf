package io.tailblame.internal.peer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets any peer prove, in a few bytes, how much of this server's log it has heard. Guarded by the
 * pool's lock.
 *
 * <p>A <em>mark</em> names the log of the {@link DropTree}'s root as it was at one position. A
 * server <em>holds</em> a mark if its own log includes that one. A mark <em>reaches</em> a position
 * of this server's log if it includes all the drops up to there. So a peer that holds a mark has
 * heard as far as that mark reaches. Both facts stay true for good, whatever becomes of the root.
 */
final class Marks {
  /** Two servers still have a root in common while the fleet turns from one root to the next. */
  static final int MOST_SHOWN = 2;

  private static final int MOST_ROOTS = 4;

  /** The first is the {@linkplain DropLog#id id} of the root's log. */
  record Mark(long root, long position) {}

  /** The latest marks that a server holds. They are written as a count (1) and 16 bytes each. */
  record Held(List<Mark> marks) {
    static final Held NONE = new Held(List.of());

    static Held read(ByteBuffer in) {
      int count = in.get();
      if (count < 0 || count > MOST_SHOWN) {
        throw new IllegalArgumentException("a peer's marks are damaged");
      }
      List<Mark> marks = new ArrayList<>(count);
      while (marks.size() < count) {
        marks.add(new Mark(in.getLong(), in.getLong()));
      }
      return new Held(marks);
    }

    void writeTo(Frame frame) {
      ByteBuffer out = frame.room(1 + 2 * Long.BYTES * marks.size()).put((byte) marks.size());
      for (int i = 0; i < marks.size(); i++) {
        out.putLong(marks.get(i).root).putLong(marks.get(i).position);
      }
    }
  }

  private static final class Root {
    final long id;

    /** How far each of its marks reaches. */
    final Steps reach = new Steps();

    long held;

    Root(long id) {
      this.id = id;
    }
  }

  /** The one that was heard of last comes first. */
  private final List<Root> roots = new ArrayList<>();

  private Held held = Held.NONE;

  /** The result never changes. */
  Held held() {
    return held;
  }

  /** Returns the position up to which a server that holds these marks has heard this one's log. */
  long reach(Held theirs) {
    long position = 0;
    for (int i = 0; i < theirs.marks.size(); i++) {
      position = Math.max(position, reach(theirs.marks.get(i)));
    }
    return position;
  }

  long reach(Mark mark) {
    for (int i = 0; i < roots.size(); i++) {
      if (roots.get(i).id == mark.root) {
        return roots.get(i).reach.at(mark.position);
      }
    }
    return 0;
  }

  /**
   * Notes how far a mark reaches, and whether this server holds it.
   *
   * @return whether either was news
   */
  boolean learn(Mark mark, long reach, boolean holds) {
    boolean reachesFurther = reach > reach(mark);
    Root root = putFirst(mark.root);
    root.reach.add(mark.position, reach);
    boolean holdsMore = holds && mark.position > root.held;
    root.held = holdsMore ? mark.position : root.held;
    List<Mark> shown = new ArrayList<>(MOST_SHOWN);
    for (Root each : roots) {
      if (each.held > 0 && shown.size() < MOST_SHOWN) {
        shown.add(new Mark(each.id, each.held));
      }
    }
    held = new Held(shown);
    return holdsMore || (reachesFurther && reach(mark) == reach);
  }

  private Root putFirst(long id) {
    int index = 0;
    while (index < roots.size() && roots.get(index).id != id) {
      index++;
    }
    Root root = index < roots.size() ? roots.remove(index) : new Root(id);
    roots.add(0, root);
    if (roots.size() > MOST_ROOTS) {
      roots.remove(MOST_ROOTS);
    }
    return root;
  }
}
