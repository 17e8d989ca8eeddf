package io.tailblame.sources.http;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.tailblame.source.Position;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two relays can see one deploy of a service at different times. */
class LateRelayTest {
  @Test
  @ExpectedToFail(
      "a handover does not say which log has ended, so the current one is taken to have")
  void aRelayThatIsStillWaitingOutADeployFailsNoAnswerOfTheNewProcess() {
    Positions positions = new Positions();
    Position inTheNewLog = new Position(2, 10);
    positions.floorAt(inTheNewLog);

    Positions.Floor floor = positions.floorAt(Positions.HANDOVER);

    assertThatCode(() -> floor.check(inTheNewLog, Positions.HANDOVER)).doesNotThrowAnyException();
  }
}
