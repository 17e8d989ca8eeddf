package io.tailblame.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForwardingTest {
  @ParameterizedTest
  @ValueSource(classes = {ForwardingFeed.class, NamedLogs.class})
  void aWrapperOfFeedsInheritsNoDefaultAnswer(Class<?> wrapper) {
    assertThat(wrapper.getMethods())
        .filteredOn(Method::isDefault)
        .noneMatch(method -> method.getDeclaringClass() == ChangeFeed.class);
  }
}
