package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tailblame.data.Value;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A type whose source names no dataset, and which may block. Each value is the source's label and
 * the name of the thread that fetched it.
 */
public final class CarelessType implements SourceType {
  /** By process id: the thread that last asked the feed. */
  static final Map<String, String> FEED_THREADS = new ConcurrentHashMap<>();

  @Override
  public String name() {
    return "careless";
  }

  @Override
  public boolean suggested() {
    return false;
  }

  @Override
  public Connector configure(Field source) {
    String label = source.get("label").text();
    return new Connector() {
      @Override
      public FeedRoute feed() {
        return FeedRoute.DIRECT;
      }

      @Override
      public Source openSource(Wiring wiring) {
        return batch -> {
          byte[] bytes = (label + " on " + Thread.currentThread().getName()).getBytes(UTF_8);
          for (int index = 0; index < batch.keys().size(); index++) {
            batch.answer(index, Value.wrap(bytes));
          }
        };
      }

      @Override
      public ChangeFeed openFeed(Wiring wiring) {
        Position head = new Position(1, 0);
        return since -> {
          FEED_THREADS.put(wiring.processId(), Thread.currentThread().getName());
          return completedFuture(
              since == null
                  ? Changes.startAt(head)
                  : new Changes(since, head, List.of(), 0, false));
        };
      }
    };
  }
}
