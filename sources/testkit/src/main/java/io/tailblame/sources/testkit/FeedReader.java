package io.tailblame.sources.testkit;

import static io.tailblame.sources.testkit.TestCache.eventually;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads a feed as a server does, to show what it names. For one thread at a time. */
public final class FeedReader {
  /** Stands for every key, when the feed could not go on from where the reader was. */
  public static final String EVERYTHING = "(everything)";

  public static final String FOLLOWED = "(followed)";

  private final ChangeFeed feed;
  private @Nullable Position position;

  public FeedReader(ChangeFeed feed, @Nullable Position position) {
    this.feed = feed;
    this.position = position;
  }

  /** Returns a reader that has caught up with every write so far. */
  public static FeedReader caughtUp(ChangeFeed feed) {
    FeedReader reader = new FeedReader(feed, null);
    reader.catchUp();
    return reader;
  }

  /** Waits until a new feed has started, and returns {@link #FOLLOWED} or why it could not. */
  public static String verdict(ChangeFeed feed) {
    return eventually()
        .until(
            () ->
                feed.changesSince(null)
                    .handle((changes, failure) -> failure == null ? FOLLOWED : reasonFor(failure))
                    .join(),
            verdict -> !verdict.equals("the feed is starting"));
  }

  /** A feed that wraps another wraps its failures too. */
  private static String reasonFor(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
    return String.valueOf((cause == null ? failure : cause).getMessage());
  }

  /** Waits until the feed fails for a reason that holds these words. */
  public static void awaitRefusal(ChangeFeed feed, String words) {
    eventually()
        .until(
            () -> feed.changesSince(null).handle((changes, failure) -> "" + failure).join(),
            reason -> reason.contains(words));
  }

  /**
   * Returns the keys named up to the first answer that vouches for every write before this call.
   */
  public Set<String> catchUp() {
    long calledNanos = Clock.SYSTEM.nanos();
    Set<String> keys = new TreeSet<>();
    eventually()
        .ignoreException(CompletionException.class)
        .until(
            () -> {
              long sentNanos = Clock.SYSTEM.nanos();
              Changes changes = feed.changesSince(position).join();
              position = changes.to();
              changes.keys().forEach(key -> keys.add(key.toString()));
              if (changes.from() == null) {
                keys.add(EVERYTHING);
              }
              return changes.ageNanos() <= sentNanos - calledNanos;
            });
    return keys;
  }

  public @Nullable Position position() {
    return position;
  }
}
