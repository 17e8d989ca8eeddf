package io.tailblame.internal.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogWindowTest {
  private final LogWindow window = new LogWindow(100);

  @Test
  void keepsTheLatestThatFit() {
    long first = window.add(60);
    long second = window.add(40);
    assertThat(window.hasPassed(first)).isFalse();

    window.add(1);

    assertThat(window.hasPassed(first)).isTrue();
    assertThat(window.hasPassed(second)).isFalse();
  }

  @Test
  void keepsNothingThatIsLargerThanItself() {
    assertThat(window.hasPassed(window.add(101))).isTrue();
  }
}
