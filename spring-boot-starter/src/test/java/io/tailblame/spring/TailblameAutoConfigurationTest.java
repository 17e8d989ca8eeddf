package io.tailblame.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;

class TailblameAutoConfigurationTest {
  private final ApplicationContextRunner app =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(TailblameAutoConfiguration.class));

  @Test
  void makesACacheOfTheGivenCapacityAndJoinsNoFleet() {
    app.withPropertyValues("tailblame.capacity=16MB")
        .run(
            context -> {
              assertThat(context.getBean(Tailblame.class).engine().store().capacityBytes())
                  .isEqualTo(16 << 20);
              assertThat(context).doesNotHaveBean(Fleet.class);
            });
  }

  @Test
  void publishesMetersForTheBackendsThatBeansAdd() {
    app.withBean(SimpleMeterRegistry.class)
        .withBean(Reviews.class)
        .run(
            context ->
                assertThat(
                        context
                            .getBean(SimpleMeterRegistry.class)
                            .find("cache.gets")
                            .tag("cache", "reviews")
                            .meters())
                    .isNotEmpty());
  }

  static class Reviews {
    Reviews(Tailblame cache) {
      cache.backend("reviews", Codec.utf8()).build(key -> key);
    }
  }

  @Test
  void refusesAMisspeltProperty() {
    assertRefused("tailblame.capacty", "tailblame.capacty=16MB");
  }

  @Test
  void refusesControllersWithoutAName() {
    assertRefused("tailblame.name", "tailblame.controllers=7400");
  }

  @Test
  void refusesToListenOffLoopbackWithoutASecret() {
    assertRefused("without a secret", "tailblame.name=a", "tailblame.cell.listen=0.0.0.0:0");
  }

  private void assertRefused(String reason, String... properties) {
    app.withPropertyValues(properties)
        .run(context -> assertThat(context).getFailure().hasStackTraceContaining(reason));
  }
}
