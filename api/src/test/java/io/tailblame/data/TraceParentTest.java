package io.tailblame.data;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TraceParentTest {
  @Test
  void aHeaderWithAnIdOfAllZerosIsIgnored() {
    assertThat(TraceParent.parse(new TraceParent(0, 1, 1).toString())).isNotNull();
    assertThat(TraceParent.parse(new TraceParent(0, 0, 1).toString())).isNull();
    assertThat(TraceParent.parse(new TraceParent(0, 1, 0).toString())).isNull();
  }
}
