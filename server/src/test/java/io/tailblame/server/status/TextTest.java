package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TextTest {
  private static String withNoFeed(double hitRatio, double expiredRatio) {
    Text text = new Text();
    text.noteNoFeed("reviews", hitRatio, expiredRatio);
    return text.toString();
  }

  @Test
  void givesTheHitsThatAFeedWouldAddOnlyIfThereAreAny() {
    assertThat(withNoFeed(0.1, 0.5)).contains("has no feed", "up to 60.0%, not 10.0%");
    assertThat(withNoFeed(0, 0)).contains("has no feed").doesNotContain("%");
  }
}
