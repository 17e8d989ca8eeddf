package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.engine.Aside;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Source;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Neither an app nor a source ever sees the packed form. */
class UnseenPackingTest {
  private static final Key KEY = Key.of("k");
  private static final Value VALUE = Value.wrap("in stock ".repeat(1000).getBytes(UTF_8));
  private static final Duration BOUND = Duration.ofHours(1);

  private final Tailblame cache = Tailblame.builder().capacityBytes(8 << 20).build();
  private final Engine engine = cache.engine();

  /** A pooled backend's long values are then packed at once. */
  @BeforeEach
  void joinACellAndNearlyFillTheStore() {
    var unused = engine.joinCell("alone", (peer, frame) -> {}, engine.scheduler());
    Partition ballast = engine.store().open("ballast");
    for (int key = 0; !ballast.isTight(); key++) {
      ballast.write(Key.of("k" + key), VALUE, 1, Tier.HOME);
    }
  }

  @AfterEach
  void theEntryWasPacked() {
    try (cache) {
      assertThat(engine.store().usage().get("stock").liveBytes()).isBetween(1L, 200L);
    }
  }

  @Test
  void aCodecGetsTheLoadersBytesOnAMissAndOnAHit() {
    String text = "é in stock ".repeat(10_000);
    BackendCache<String> stock =
        cache
            .backend("stock", Codec.utf8())
            .deadline(Duration.ofMillis(1500))
            .maxStaleness(BOUND)
            .version("1")
            .build(key -> text);

    assertThat(stock.get("k")).contains(text);
    assertThat(stock.get("k")).contains(text);
    assertThat(stock.getAll(List.of("k"))).containsValue(text);
  }

  @Test
  void aSourceThatRevalidatesIsShownTheBytesThatItGave() {
    List<Value> held = new ArrayList<>();
    Source source =
        batch -> {
          held.add(batch.held(0));
          batch.answer(0, VALUE);
        };
    Backend backend =
        engine.addBackend(
            BackendSettings.of("stock", source).withMaxStalenessNanos(BOUND.toNanos()));

    for (int fetch = 0; fetch < 2; fetch++) {
      Round round = engine.openPage().round();
      round.lookupFresh(backend, KEY);
      round.send(() -> {});
    }

    assertThat(held.get(1)).usingRecursiveComparison().isEqualTo(VALUE);
  }

  @Test
  void aValueThatItsCallerStoredComesBackAsItWas() {
    BackendSettings settings = BackendSettings.of("stock", batch -> {});
    Aside aside = new Aside(engine.addBackend(settings.withMaxStalenessNanos(BOUND.toNanos())));
    long nowNanos = engine.scheduler().nanos();

    aside.store(KEY, VALUE, nowNanos, Lease.FOREVER);

    assertThat(aside.read(KEY, nowNanos).value()).usingRecursiveComparison().isEqualTo(VALUE);
  }

  @Test
  void aMissWithNoRoomEndsWithNothingUnpacked() {
    Backend backend =
        engine.addBackend(
            BackendSettings.of("stock", batch -> batch.answer(0, VALUE))
                .withMaxStalenessNanos(BOUND.toNanos()));
    Round round = engine.openPage().round();
    Miss miss = round.lookupFresh(backend, KEY);
    miss.unpackOnlyIf(lengthBytes -> lengthBytes < VALUE.bytes().length);
    round.send(() -> {});

    assertThat(round.waiting()).isFalse();
    assertThat(miss.value()).isNull();
    assertThat(miss.failure()).isNull();
  }

  @Test
  void aSinkWithNoRoomIsToldTheTrueLengthAndGivenNothingUnpacked() {
    Backend backend =
        engine.addBackend(
            BackendSettings.of("stock", batch -> batch.answer(0, VALUE))
                .withMaxStalenessNanos(BOUND.toNanos()));
    Round fetch = engine.openPage().round();
    fetch.lookupFresh(backend, KEY);
    fetch.send(() -> {});
    List<Object> given = new ArrayList<>();
    ValueSink full =
        new ValueSink() {
          @Override
          public boolean hasRoomFor(int lengthBytes) {
            return false;
          }

          @Override
          public void begin(int lengthBytes, int sizeBytes) {
            given.add(lengthBytes);
          }

          @Override
          public void append(ByteBuffer source, int offset, int length) {
            given.add(source);
          }

          @Override
          public void notFound() {
            given.add("not found");
          }
        };

    assertThat(engine.openPage().round().lookup(backend, KEY, full)).isNull();
    assertThat(given).containsExactly(VALUE.bytes().length);
  }
}
