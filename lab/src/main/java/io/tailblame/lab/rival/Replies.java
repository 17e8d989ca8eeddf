package io.tailblame.lab.rival;

import io.tailblame.lab.load.AppCache;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Ends a page once its lookups have. */
final class Replies {
  private Replies() {}

  @SuppressWarnings("FutureReturnValueIgnored") // Each lookup's own failure is looked at.
  static void whenDone(List<CompletableFuture<byte[]>> lookups, AppCache.Reply reply) {
    AtomicInteger waiting = new AtomicInteger(1);
    Runnable countDown =
        () -> {
          if (waiting.decrementAndGet() == 0) {
            answer(lookups, reply);
          }
        };
    for (CompletableFuture<byte[]> lookup : lookups) {
      if (!lookup.isDone()) {
        waiting.incrementAndGet();
        // Hazelcast's futures would otherwise hand the call to another thread.
        lookup.whenCompleteAsync((value, failure) -> countDown.run(), Runnable::run);
      }
    }
    countDown.run();
  }

  private static void answer(List<CompletableFuture<byte[]>> lookups, AppCache.Reply reply) {
    for (int i = 0; i < lookups.size(); i++) {
      if (!lookups.get(i).isCompletedExceptionally()) {
        byte[] value = lookups.get(i).join();
        if (value == null) {
          reply.absent(i);
        } else {
          reply.value(i, value);
        }
      }
    }
    reply.end();
  }
}
