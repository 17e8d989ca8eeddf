package io.tailblame.server;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Tailblame;
import io.tailblame.engine.Engine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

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
  public void sendUsualPages() {
    CompletableFuture<?>[] pages = new CompletableFuture<?>[Rehearsal.PAGES_A_TURN];
    for (int i = 0; i < pages.length; i++) {
      Page page = cache.openPage();
      List<CompletableFuture<?>> lookups = new ArrayList<>();
      for (int left = rehearsal.pageSize(); left > 0; left--) {
        lookups.add(page.get(left % 4 == 0 ? backend : usual, rehearsal.key()));
      }
      // Some apps take a callback, and some block.
      CompletableFuture<Page> due =
          i < pages.length / 2 ? page.ready() : CompletableFuture.completedFuture(page);
      pages[i] = due.thenRun(() -> finish(page, lookups));
    }
    CompletableFuture.allOf(pages).exceptionally(plannedTimeout -> null).join();
  }

  private static void finish(Page page, List<CompletableFuture<?>> lookups) {
    try (page) {
      lookups.forEach(CompletableFuture::join);
    }
  }

  @Override
  public void sendOtherPages() {
    try (Page page = cache.openPage()) {
      List<String> keys = Stream.generate(rehearsal::key).limit(Rehearsal.LARGE_PAGE).toList();
      CompletableFuture.allOf(page.getAll(backend, keys), page.getFresh(backend, rehearsal.key()))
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
