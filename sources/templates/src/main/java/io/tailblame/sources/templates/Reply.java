package io.tailblame.sources.templates;

import io.tailblame.data.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A batch's reply, as a splitter cuts it up. For one thread at a time. */
public final class Reply {
  /**
   * One item.
   *
   * @param id its name in a map, its key fields as text, or its index if items are in the keys'
   *     order
   * @param value is "not found" if the service gave a null
   */
  public record Item(List<String> id, Value value, Verdict verdict) {
    boolean isValue() {
      return value.found() && (verdict == Verdict.GOOD || verdict == Verdict.DOUBTFUL);
    }
  }

  public final List<Item> items = new ArrayList<>();

  public final Envelope envelope;

  /** See {@link ReplyRules#mayLeaveKeysOut}. */
  final boolean mayLeaveKeysOut;

  /** Why no list of items was found, which is how some services say that it is empty. */
  public @Nullable String missingList;

  /** Whether an error took the place of an item, and does not say whose. */
  public boolean hidesItems;

  /** Whether a header says that another page follows. */
  public boolean linksToMore;

  /** Takes the names that lead to the items, and an empty place for the members around them. */
  public Reply(ReplyRules rules, List<String> items, Members empty) {
    this(new Envelope(rules, items.size(), empty), rules.mayLeaveKeysOut(items));
  }

  private Reply(Envelope envelope, boolean mayLeaveKeysOut) {
    this.envelope = envelope;
    this.mayLeaveKeysOut = mayLeaveKeysOut;
  }

  /** Returns a reply that is only a status, such as 404. */
  public static Reply withNoBody(String reason, boolean mayLeaveKeysOut) {
    Reply reply =
        new Reply(
            new Envelope(ReplyRules.NONE, 0, new Members(Set.of(), Set.of(), 0)), mayLeaveKeysOut);
    reply.missingList = reason;
    return reply;
  }

  public boolean hasValue() {
    return items.stream().anyMatch(Item::isValue);
  }

  boolean hasMore() {
    return linksToMore || envelope.hasMorePages();
  }
}
