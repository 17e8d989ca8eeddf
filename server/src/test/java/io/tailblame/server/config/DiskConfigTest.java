package io.tailblame.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskConfigTest {
  private static final String FILE =
      """
      cache: 64MB
      backends:
        - {name: reviews, type: shelf, source: {label: a}}
      """;
  private static final String SECRET = "secret: the-fleets-own-secret\n";

  @Test
  void thereIsNoDiskUnlessTheFileGivesOne() {
    assertThat(Fleets.renamed(FILE + SECRET).disk()).isNull();
  }

  @Test
  void aDiskIsWrittenThreeTimesADayUnderTheFleetsSecretByDefault() {
    assertThat(Fleets.renamed(FILE + SECRET + "disk: 128GB").disk())
        .isEqualTo(new DiskConfig(128L << 30, 4_772_185, "the-fleets-own-secret"));
  }

  @Test
  void aDiskCanHaveItsOwnBudgetAndKey() {
    String disk = "disk: 1GB\ndisk_writes: 2MB/s\ndisk_key: a-key-for-the-disk-alone";
    DiskConfig config = Fleets.renamed(FILE + SECRET + disk).disk();

    assertThat(config).isEqualTo(new DiskConfig(1 << 30, 2 << 20, "a-key-for-the-disk-alone"));
    assertThat(config.toString()).doesNotContain("a-key");
  }

  @Test
  void aKeyInAVariableThatWaitsForARestartDoesNotHoldUpTheEdit() {
    String edit = FILE + "disk: 1GB\ndisk_key: ${UNSET}";
    Field top = Yaml.parse("f", edit.getBytes(UTF_8), false, Map.of());

    new NewVariables(true).takeOutOf(top, Fleets.renamed(FILE).top());

    assertThat(Fleets.renamed(FILE).changesNeedingRestart(Fleet.read(top))).containsExactly("disk");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          disk: 128                     | write a size with its unit
          disk: /mnt/ssd                | write a size with its unit
          disk: 10KB                    | write a size from 1MB to 2048GB
          disk_writes: 1MB              | there is no disk; add 'disk'
          disk: 1GB; disk_writes: 0MB   | such as 4MB
          disk: 1GB; disk_key: hush     | at least 16 characters
          """)
  void aMistakeIsNamedWithItsFix(String fields, String message) {
    assertThatThrownBy(() -> Fleets.renamed(FILE + fields.replace("; ", "\n")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("hush");
  }
}
