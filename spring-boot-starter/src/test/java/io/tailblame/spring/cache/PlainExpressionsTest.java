package io.tailblame.spring.cache;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;

class PlainExpressionsTest {
  @Entity
  static class Row {
    @Id public long id = 3;
    public String slug = "draft";
  }

  @Entity
  static class NewRow {
    @Id public Long id;
    @Id public long number;
  }

  record Owner(String name) {}

  public static class Product {
    public String sku = "a7";
    public int doubled = 2;
    public Row row = new Row();
    public NewRow added = new NewRow();
    long number = 7;
    boolean live = true;
    Owner owner = new Owner("ann");

    public long getId() {
      return number;
    }

    public boolean isLive() {
      return live;
    }

    public Owner getOwner() {
      return owner;
    }

    public int getDoubled() {
      return 2 * doubled;
    }
  }

  interface Service {
    Object save(long id, Product product, Object proxy, String... tags);
  }

  private static Object valueOf(String expression) {
    MethodInterceptor evaluate = call -> PlainExpressions.with(call, null).valueOf(expression);
    ProxyFactory service = new ProxyFactory((Service) (id, product, proxy, tags) -> null);
    service.addAdvice(evaluate);
    return ((Service) service.getProxy())
        .save(1, new Product(), new ProxyFactory(new Product()).getProxy(), "new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          'all'; all
          "#p0"; 1
          "#p1.id"; 7
          "#p1.row.id"; 3
          "#p1.getOwner().name().toUpperCase()"; ANN
          "#p1.sku + '-' + #a0"; a7-1
          {#p0, #p1.owner.name}; [1, ann]
          !#p1.live or #p0 > 1; false
          "#p1 != null and #result == null"; true
          "#result?.id ?: #p0"; 1
          """)
  void anExpressionOfFieldsAndPlainValuesIsKnown(String expression, String value) {
    assertThat(valueOf(expression)).hasToString(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#p1.doubled",
        "#p1.number",
        "#p1.row.slug",
        "'row:' + #p1.added.id",
        "#p1.added.number",
        "#p1.getDoubled()",
        "#p1.toString()",
        "#p1.sku.getClass().getName()",
        "#p1['doubled']",
        "#p2.id",
        "#p3",
        "'of ' + #p1",
        "#p1 == #p2",
        "#root == null",
        "target",
        "@owners.first",
        "T(Math).PI",
        "new String('a')"
      })
  void anExpressionThatMayRunTheAppsCodeIsUnknown(String expression) {
    assertThat(valueOf(expression)).isNull();
  }
}
