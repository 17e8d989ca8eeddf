package io.tailblame.server;

import static io.tailblame.server.Rehearsal.KEYS_A_PAGE;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Tailblame;
import io.tailblame.engine.Engine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Rehearses the Java API. */
final class RehearsedApp implements Rehearsal.Front {
  private final Rehearsal rehearsal;
  private final Tailblame cache = Tailblame.builder().capacityBytes(Rehearsal.SMALL_BYTES).build();
  private final BackendCache<byte[]> backend;
  private final BackendCache<byte[]> usual;

  RehearsedApp(Rehearsal rehearsal) {
    this.rehearsal = rehearsal;
    rehearsal.addBackends(cache.engine());
    usual = cache.existingBackend(Rehearsal.USUAL_BACKEND, Codec.bytes());
    backend = cache.existingBackend(Rehearsal.BACKEND, Codec.bytes());
  }

  @Override
  public Engine engine() {
    return cache.engine();
  }

  @Override
  public void sendPages(int turn) {
    try (Page page = cache.openPage()) {
      List<CompletableFuture<?>> lookups = new ArrayList<>();
      rehearsal.keys(2 * KEYS_A_PAGE).forEach(key -> lookups.add(page.get(usual, key)));
      lookups.add(page.getAll(backend, rehearsal.keys(KEYS_A_PAGE)));
      lookups.add(page.getFresh(backend, rehearsal.key()));
      if (turn % 2 == 0) {
        page.ready().join();
      }
      CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
          .exceptionally(plannedTimeout -> null)
          .join();
    }
    backend.invalidate(rehearsal.key());
  }

  @Override
  public void close() {
    cache.close();
  }
}
