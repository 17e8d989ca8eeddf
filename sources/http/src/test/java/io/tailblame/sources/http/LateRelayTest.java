package io.tailblame.sources.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.Position;
import org.junit.jupiter.api.Test;

/** Two relays can see one deploy of a service at different times. */
class LateRelayTest {
  private final Position inTheNewLog = new Position(2, 10);
  private final Position handover = Positions.handoverFrom(1);

  private Positions.Floor floorAfterTurningToTheLateRelay() {
    Positions positions = new Positions();
    positions.floorAt(inTheNewLog);
    return positions.floorAt(handover);
  }

  @Test
  void aRelayThatIsStillWaitingOutADeployFailsNoAnswerOfTheNewProcess() {
    Positions.Floor floor = floorAfterTurningToTheLateRelay();

    assertThatCode(() -> floor.check(inTheNewLog, handover)).doesNotThrowAnyException();
  }

  @Test
  void anAnswerOfTheOldProcessIsRefusedMeanwhile() {
    Positions.Floor floor = floorAfterTurningToTheLateRelay();

    assertThatThrownBy(() -> floor.check(new Position(1, 99), handover))
        .hasMessageContaining("keep one log");
  }
}
