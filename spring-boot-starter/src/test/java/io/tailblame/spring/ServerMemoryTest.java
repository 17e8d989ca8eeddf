package io.tailblame.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.source.ChangeLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.util.FileSystemUtils;

@EnabledOnOs(OS.LINUX)
class ServerMemoryTest {
  private final ChangeLog changes = ChangeLog.origin(1, 1 << 20).asSoleWriter();

  @Test
  void aLoadersEntriesOutliveTheAppUntilItsVersionChanges() throws IOException {
    Path place = Files.createTempDirectory(Path.of("/dev/shm"), "tailblame-test-");
    try {
      deploy(place, "1", "first run", "first run");
      deploy(place, "1", "second run", "first run");
      deploy(place, "2", "third run", "third run");
    } finally {
      FileSystemUtils.deleteRecursively(place);
    }
  }

  private void deploy(Path place, String version, String loaded, String expected) {
    new ApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(TailblameAutoConfiguration.class))
        .withPropertyValues(
            "tailblame.name=" + place.getFileName(), "tailblame.shared-memory=" + place)
        .run(
            context -> {
              Tailblame cache = context.getBean(Tailblame.class);
              BackendCache<String> reviews =
                  cache
                      .backend("reviews", Codec.utf8())
                      .version(version)
                      .feed(changes)
                      .build(key -> loaded);
              // Its entries are kept and served only once the feed has vouched for them.
              long addedNanos = System.nanoTime();
              while (cache.engine().backend("reviews").feedAgeNanos()
                  >= System.nanoTime() - addedNanos) {
                Thread.sleep(5);
              }
              assertThat(reviews.get("17")).contains(expected);
            });
  }
}
