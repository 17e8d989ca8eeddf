package io.tailblame.audit.trial;

import io.tailblame.audit.Backend;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.ServerJudge;
import io.tailblame.audit.ServiceFaults;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An HTTP service with a feed of its own, or with {@code feed: immutable} if no value changes. */
final class OwnFeedService implements Piece {
  /** After a new epoch, a server may doubt the feed for 20 s, and its peers for 5 s more. */
  static final int NEW_EPOCH_MS = 25_000;

  final HttpService service;
  final Circuit circuit;

  /** When the service last lost its log. */
  volatile double newEpochAt;

  private final Stage stage;

  OwnFeedService(Stage stage, boolean carriesValues) throws IOException {
    this.stage = stage;
    int port = FreePorts.next();
    service = new HttpService(stage.backend, port, stage.history);
    service.carriesValues = carriesValues;
    circuit = stage.fleet.circuitTo(port);
    stage.sendWritesTo(service);
  }

  @Override
  public String setting() {
    String source =
        """
        type: http
        max_fetches: %d
        source:
          url: http://%s/keys/{key}
          batch_url: http://%2$s/batch
          headers: {Authorization: "${AUDIT_PROCESS} ${AUDIT_PASSWORD}", Tailblame-Dataset: audit}
        """
            .formatted(ServerJudge.MAX_FETCHES, circuit.address());
    return source
        + (stage.backend == Backend.IMMUTABLE
            ? "feed: immutable"
            : "  feed_url: http://" + circuit.address() + "/changes");
  }

  @Override
  public List<Task> faults() {
    Task repeat =
        () ->
            stage.striker.during(
                stage.backend.host(), "repeats its changes", Effect.NONE, service::repeatChanges);
    IntStream kinds =
        IntStream.range(0, ServiceFaults.KINDS).filter(kind -> kind != ServiceFaults.NEW_EPOCH);
    return Stream.concat(kinds.mapToObj(this::fault), Stream.of(repeat)).toList();
  }

  /** Nothing is renewed for 15 s after a new epoch, which would hide what other faults do. */
  @Override
  public List<Task> lastingFaults() {
    return List.of(
        () -> {
          fault(ServiceFaults.NEW_EPOCH).run();
          newEpochAt = History.now();
        });
  }

  private Task fault(int kind) {
    return () ->
        ServiceFaults.strike(stage.striker, service, stage.backend.host(), stage.outageMs(), kind);
  }
}
