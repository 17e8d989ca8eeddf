package io.tailblame.audit;

import io.tailblame.audit.History.Effect;
import io.tailblame.audit.HttpService.Manner;
import io.tailblame.audit.Threads.Task;
import java.util.List;

/** The faults of an HTTP service. */
public final class ServiceFaults {
  public static final int KINDS = 8;
  public static final int NEW_EPOCH = 6;

  /** A service this slow can still answer all that the readers ask, within max_fetches. */
  public static final int BEARABLE_MS = 30;

  private ServiceFaults() {}

  public static void strike(
      Striker striker, HttpService service, String name, double millis, int kind) throws Exception {
    Effect down = Effect.BACKEND_DOWN;
    switch (kind) {
      case 0, 1, 2 -> {
        int delayMs = striker.pick(List.of(BEARABLE_MS, 300, 1700, 2300, 60_000));
        Task slow = () -> service.delayMs = delayMs;
        Task mend = () -> service.delayMs = 1;
        Effect effect = delayMs == BEARABLE_MS ? Effect.NONE : down;
        striker.hold(name, "takes " + delayMs + " ms", effect, millis, slow, mend);
      }
      case 3, 4 -> {
        Manner manner =
            striker.pick(
                List.of(Manner.FAILING, Manner.STALLING, Manner.CUT_SHORT, Manner.DROPPING));
        Task mend = () -> service.manner = Manner.WELL;
        striker.hold(name, manner.name(), down, millis, () -> service.manner = manner, mend);
      }
      case 5 -> striker.hold(name, "closed", down, millis, service::close, service::listen);
      case NEW_EPOCH -> striker.during(name, "new epoch", down, service::newEpoch);
      default -> {
        Task silence = () -> service.feedSilent = true;
        Task mend = () -> service.feedSilent = false;
        striker.hold(name, "feed silent", Effect.NONE, millis, silence, mend);
      }
    }
  }
}
