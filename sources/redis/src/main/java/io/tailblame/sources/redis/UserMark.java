package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Says that a round of the feed is enough only for what one user has read. A relay may log in as
 * another user than its servers do, and cannot check their rights.
 *
 * <p>The mark is one more key of the round, so it passes through relays of any release.
 */
record UserMark(Key key) {
  private static final String LEAD = "\0tailblame:only-for-user:";
  private static final byte[] LEAD_BYTES = LEAD.getBytes(UTF_8);
  private static final String OTHER_USER =
      "the feed logs in to Redis as another user than the source, and Redis's ACL has changed or"
          + " may hide keys from the feed. Give both the same user";

  static UserMark of(@Nullable String user) {
    return new UserMark(Key.of(LEAD + Key.of(requireNonNullElse(user, "default")).hash()));
  }

  /** Returns the feed as this user's source takes it: another user's mark is a reset. */
  ChangeFeed guard(ChangeFeed feed) {
    return since ->
        ChangeFeed.askThen(
            feed,
            since,
            changes ->
                changes.keys().stream().anyMatch(this::isAnothers)
                    ? Changes.startAt(changes.to(), OTHER_USER)
                    : changes);
  }

  private boolean isAnothers(Key named) {
    int length = LEAD_BYTES.length;
    return named.length() > length
        && Arrays.equals(
            named.array(), named.offset(), named.offset() + length, LEAD_BYTES, 0, length)
        && !named.equals(key);
  }
}
