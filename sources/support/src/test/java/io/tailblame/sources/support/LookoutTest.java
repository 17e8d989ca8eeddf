package io.tailblame.sources.support;

import static io.tailblame.sources.testkit.TestCache.eventually;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LookoutTest {
  @Test
  void aLookThatHangsDoesNotHoldUpTheNext() {
    var hung = new CompletableFuture<String>();
    var looks = new AtomicInteger();
    var lookout = new Lookout<>(1_000_000, () -> looks.getAndIncrement() == 0 ? hung.get() : "new");
    try {
      eventually().until(() -> "new".equals(lookout.latest()));
    } finally {
      hung.complete("old");
    }
  }
}
