package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.Locale;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.springframework.cache.interceptor.SimpleKey;

class CacheKeyTest {
  record Query(long id, Locale locale) {}

  record AnyCase(String name) {
    @Override
    public boolean equals(Object other) {
      return other instanceof AnyCase that && name.equalsIgnoreCase(that.name);
    }

    @Override
    public int hashCode() {
      return name.length();
    }
  }

  @Test
  void theFirstArgumentIsTheGroup() {
    assertThat(CacheKey.of(17L).change()).isEqualTo("{17}");
    assertThat(CacheKey.of(new SimpleKey(17, "de", SECONDS)).change()).isEqualTo("{17}de,SECONDS");
    assertThat(CacheKey.of(new Query(17, Locale.GERMAN)).change()).isEqualTo("{17}de");
  }

  @Test
  void evictingAKeyWithItsOwnEqualsReachesEveryKeyThatMayBeEqual() {
    assertThat(names(CacheKey.of(new AnyCase("a")).change(), new AnyCase("A"))).isTrue();
    String change = CacheKey.of(new SimpleKey(17, new AnyCase("a"))).change();
    assertThat(names(change, new SimpleKey(17, new AnyCase("A")))).isTrue();
    assertThat(names(change, new SimpleKey(18, new AnyCase("A")))).isFalse();
  }

  @Property(seed = "1", tries = 300)
  void anyTextMakesAShortKeyThatItsColumnNames(@ForAll String id, @ForAll String rest) {
    SimpleKey key = new SimpleKey(id.repeat(9), rest.repeat(9));

    assertThat(CacheKey.of(key).text()).matches("[!-~]{3,300}");
    assertThat(Wildcards.isWildcard(Key.of(CacheKey.of(key).text()))).isFalse();
    assertThat(names(CacheKey.groupOf(id.repeat(9)), key)).isTrue();
  }

  private static boolean names(String change, Object key) {
    return Wildcards.anyNames(Key.of(CacheKey.of(key).text()), Key.of(change)::equals);
  }
}
