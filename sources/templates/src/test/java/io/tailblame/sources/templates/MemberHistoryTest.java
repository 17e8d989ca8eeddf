package io.tailblame.sources.templates;

import static io.tailblame.sources.templates.MemberHistory.ALARM_LASTS_NANOS;
import static io.tailblame.sources.templates.MemberHistory.UNSET;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemberHistoryTest {
  private final MemberHistory member = new MemberHistory("warnings", UNSET);

  @Test
  void aNewMemberBecomesUsualOnceItHasOutlastedAnOrdinaryFault() {
    member.note("beta", true, 0);
    member.note("beta", true, ALARM_LASTS_NANOS - 1);
    assertThat(member.isOdd("beta")).isTrue();

    member.note("beta", true, ALARM_LASTS_NANOS);
    assertThat(member.isOdd("beta")).isFalse();
  }

  @Test
  void aMemberIsNoiseOnlyWhileItKeepsChanging() {
    for (int reply = 0; reply < 6; reply++) {
      member.note(reply % 2 == 0 ? "1" : UNSET, true, reply);
    }
    assertThat(member.isOdd("1")).isFalse();

    for (int reply = 0; reply < 64; reply++) {
      member.note(UNSET, true, 10);
    }
    assertThat(member.isOdd("1")).isTrue();
  }

  @Test
  void aSourceThatStartsDuringAFaultStillSeesTheNextFault() {
    MemberHistory shardsDown = new MemberHistory("shards_down", "1");
    shardsDown.note(UNSET, true, 0);
    shardsDown.note("1", true, 1);

    assertThat(shardsDown.isOdd(UNSET)).isFalse();
    assertThat(shardsDown.isOdd("1")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"status, ok, degraded", "meta.health, UP, DOWN", "success, true, ''", "ok, true, ''"})
  void goodNewsIsUsualAtOnceAndItsEndIsStillAnAlarm(String name, String good, String bad) {
    MemberHistory added = new MemberHistory(name, UNSET);
    added.note(good, true, 0);
    assertThat(List.of(good, UNSET)).as("it may be rolled back").noneMatch(added::isOdd);

    added.note(good, true, ALARM_LASTS_NANOS);
    added.note(bad, true, ALARM_LASTS_NANOS + 1);
    assertThat(added.isOdd(bad)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"incomplete, true", "not_ok, true", "status, not ok", "partial_success, true"})
  void badNewsInGoodWordsIsAnAlarm(String name, String content) {
    MemberHistory added = new MemberHistory(name, UNSET);
    added.note(content, true, 0);

    assertThat(added.isOdd(content)).isTrue();
  }

  @Test
  @ExpectedToFail("it reads just like the loss of two shards")
  void aCountOfShardsThatADeployLowersIsSoonUsual() {
    MemberHistory shards = new MemberHistory("_shards.successful", "5");
    shards.note("3", true, 0);
    shards.note("3", true, ALARM_LASTS_NANOS / 10);

    assertThat(shards.isOdd("3")).isFalse();
  }

  @Test
  void wordsThatComeWithAnotherLocaleAreNoAlarm() {
    member.note("EUR", /* sharesParts= */ false, 0);

    assertThat(member.isOdd("EUR")).isFalse();
  }
}
