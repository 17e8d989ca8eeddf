package io.tailblame.spring.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.util.ReflectionUtils;

class SourceSearchTest {
  record Cart(String user, List<String> items) {}

  static class CartBuilder {
    String user;

    Cart build() {
      return new Cart(user, List.of());
    }
  }

  static class Lookups {
    Logger log = LOG;

    @Value("${none}")
    String none;

    Object setting(String user) {
      log.debug("No code for {}", user);
      return none;
    }

    Object built(String user) {
      return new CartBuilder().build();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Lookups.class);
    final Map<String, String> rows = Map.of();
    final JdbcTemplate jdbc = new JdbcTemplate();
    volatile String polled = "";

    Object nothing(String user) {
      LOG.debug("No code for {}", user);
      return Optional.empty();
    }

    Object emptyCart(String user) {
      return new Cart(user, new ArrayList<>());
    }

    Object refusal(String user) {
      throw new IllegalStateException("no code for " + user);
    }

    Object ownHelper(String user) {
      return nothing(user);
    }

    @SuppressWarnings("JavaUtilDate")
    Object datedCart(String user) {
      Map<String, Object> cart = new ConcurrentHashMap<>();
      List<String> roles = new ArrayList<>(Arrays.asList("guest"));
      roles.add(user);
      cart.put("roles", roles);
      cart.put("made", new Date());
      return cart;
    }

    Object nullAfterAGetter(CharSequence user) {
      LOG.debug("No code for {}", user.length());
      return null;
    }

    Object nullAfterABeansWork(String user) {
      jdbc.update("INSERT INTO wanted VALUES (?)", user);
      return null;
    }

    Object partOrNull(CharSequence user) {
      return user.length() > 1 ? user.subSequence(0, 1) : null;
    }

    Object emptyAfterAGetter(CharSequence user) {
      if (user.length() == 0) {
        throw new IllegalStateException("locked out");
      }
      return Optional.empty();
    }

    Object rowOrNull(String user) {
      return rows.containsKey(user) ? rows.get(user) : null;
    }

    Object nullOrRow(String user) {
      if (user.isEmpty()) {
        return null;
      }
      return rows.get(user);
    }

    boolean exists(String user) {
      return rows.containsKey(user);
    }

    Object query(String user) {
      return jdbc.queryForObject("SELECT 1", Integer.class);
    }

    Object helpersQuery(String user) {
      return query(user);
    }

    Object lambdasQuery(String user) {
      return Optional.of(user).map(this::query);
    }

    Object anyMap(String user) {
      return rows.get(user);
    }

    Object changingField(String user) {
      return polled;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "nothing, false",
    "emptyCart, false",
    "refusal, false",
    "ownHelper, false",
    "setting, false",
    "built, false",
    "datedCart, false",
    "nullAfterAGetter, false",
    "emptyAfterAGetter, false",
    "nullAfterABeansWork, true",
    "partOrNull, true",
    "rowOrNull, true",
    "nullOrRow, true",
    "exists, true",
    "query, true",
    "helpersQuery, true",
    "lambdasQuery, true",
    "anyMap, true",
    "changingField, true"
  })
  void aMethodHasNoSourceOnlyIfAllItsCodeIsSeenToReadNone(String name, boolean mayHaveOne) {
    Method method = ReflectionUtils.findMethod(Lookups.class, name, (Class<?>[]) null);

    assertThat(SourceSearch.mayHaveOne(Lookups.class, method)).isEqualTo(mayHaveOne);
  }

  interface Repository {
    String findBySku(String sku);

    default String find(String sku) {
      return findBySku(sku);
    }
  }

  @Test
  void aRepositorysMethodsHaveASourceThoughTheyHaveNoCode() {
    assertThat(Repository.class.getDeclaredMethods())
        .allMatch(method -> SourceSearch.mayHaveOne(Repository.class, method));
  }
}
