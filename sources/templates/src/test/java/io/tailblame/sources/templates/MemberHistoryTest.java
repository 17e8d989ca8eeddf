package io.tailblame.sources.templates;

import static io.tailblame.sources.templates.MemberHistory.ALARM_LASTS_NANOS;
import static io.tailblame.sources.templates.MemberHistory.UNSET;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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

  @Test
  void wordsThatComeWithAnotherLocaleAreNoAlarm() {
    member.note("EUR", /* sharesParts= */ false, 0);

    assertThat(member.isOdd("EUR")).isFalse();
  }
}
