package io.tailblame.spring.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jakarta.persistence.Embeddable;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.cache.interceptor.SimpleKey;

class PlainDataTest {
  private final PlainData codec = new PlainData();

  enum Size {
    SMALL {}
  }

  record Offer(String sku, BigDecimal price, List<String> tags, Size size, Object stock) {}

  @Embeddable
  static class Named {
    final String name;

    Named(String name) {
      this.name = name;
    }
  }

  @Embeddable
  static class Review extends Named {
    transient int stars = 5;
    Object detail = Map.of("a", Optional.of(1L));

    Review() {
      super("good");
    }
  }

  static Stream<Object> plain() {
    return Stream.of(
        new Offer("é\uD800", new BigDecimal("1.10"), List.of("a"), Size.SMALL, new int[] {1}),
        new Review(),
        Stream.of("a", "b", "c").toList(),
        new TreeMap<>(Map.of(1, Set.of(DayOfWeek.MONDAY))),
        new SimpleKey(1, null, new String[] {"a"}),
        ZonedDateTime.parse("2026-10-25T02:30:00.000000001+01:00[Europe/Berlin]"),
        Timestamp.valueOf("2026-01-01 00:00:00.123456789"),
        new java.sql.Date(1),
        Locale.forLanguageTag("zh-Hant-TW"),
        Currency.getInstance("EUR"),
        URI.create("http://shop.example/a"),
        new UUID(1, 2));
  }

  @ParameterizedTest
  @MethodSource("plain")
  void plainDataComesBackWhole(Object value) {
    Object copy = codec.decode(codec.encode(value));

    assertThat(copy).hasSameClassAs(value).usingRecursiveComparison().isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 9})
  void aCopyOfAListTakesNullOnlyIfTheListDoes(int size) {
    List<String> tolerant = Stream.generate(() -> "a").limit(size).toList();

    assertThat(((List<?>) codec.decode(codec.encode(tolerant))).contains(null)).isFalse();
    List<?> strict = (List<?>) codec.decode(codec.encode(List.copyOf(tolerant)));
    assertThatThrownBy(() -> strict.contains(null)).isInstanceOf(NullPointerException.class);
  }

  record Price(int list, Integer sale) {
    @Override
    public Integer sale() {
      return sale != null ? sale : list;
    }
  }

  @Test
  void aRecordIsCopiedFromItsFieldsAndNotItsAccessors() {
    Price noSale = new Price(100, null);

    assertThat(codec.decode(codec.encode(noSale))).isEqualTo(noSale);
  }

  @SuppressWarnings("serial")
  static class PageOfRows extends ArrayList<String> {
    int total = 7;
  }

  static class Discount {
    static final Discount NONE = new Discount();
  }

  static class Shipping {
    static final Shipping FREIGHT = new Shipping() {};
  }

  record Money(int cents) {
    static final Money FREE = new Money(0);
  }

  record Doubled(int amount) {
    Doubled {
      amount *= 2;
    }
  }

  static Stream<Object> notPlain() {
    List<Object> loop = new ArrayList<>();
    loop.add(loop);
    Runnable code = () -> {};
    Named twice = new Named("a");
    return Stream.of(
        List.of(twice, Map.of(twice, 1)),
        Discount.NONE,
        List.of(Shipping.FREIGHT),
        new Shipping(),
        Money.FREE,
        new PageOfRows(),
        new Doubled(1),
        loop,
        code,
        new Object(),
        List.of(new CountDownLatch(1)));
  }

  @ParameterizedTest
  @MethodSource("notPlain")
  void anObjectWhoseCopyMightDifferIsRefused(Object value) {
    assertThatThrownBy(() -> codec.encode(value)).isInstanceOf(RuntimeException.class);
  }

  @Test
  void threadsReadEachOthersBytes() {
    List<Object> values =
        Collections.nCopies(200, plain().toList()).stream().flatMap(List::stream).toList();
    List<byte[]> bytes = values.parallelStream().map(codec::encode).toList();

    assertThat(bytes.parallelStream().map(codec::decode).toList())
        .usingRecursiveComparison()
        .isEqualTo(values);
  }
}
