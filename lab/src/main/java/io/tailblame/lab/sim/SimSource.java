package io.tailblame.lab.sim;

import io.tailblame.data.Key;
import io.tailblame.lab.baseline.Tokens;
import io.tailblame.lab.check.FetchWatch;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How one run of one server reaches one backend. It watches for duplicate fetches on the way. */
final class SimSource implements Source, ChangeFeed {
  private final Host server;
  private final int serverIndex;
  private final SimBackend backend;
  private final Host backendHost;
  private final FetchWatch watch;

  SimSource(World world, Host server, int serverIndex, SimBackend backend) {
    this.server = server;
    this.serverIndex = serverIndex;
    this.backend = backend;
    backendHost = backend.host;
    watch =
        new FetchWatch(
            backend.spec.name(), found -> world.checker.duplicateFetch(found, server.nanos()));
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    CompletableFuture<Changes> answer = new CompletableFuture<>();
    server.send(backendHost, () -> backend.readFeed(server, since, answer));
    return answer;
  }

  @Override
  public void fetch(Batch batch) {
    List<Key> keys = batch.keys();
    for (int place = 0; place < keys.size(); place++) {
      server.send(new Fetch(batch, place, Keyspace.parse(keys.get(place))), server.nanos());
    }
  }

  /** One key on its way to the backend. It makes the task that brings the outcome back. */
  final class Fetch extends Task {
    final long id;
    final long lifetimeNanos;
    private final Batch batch;
    private final int place;
    private final FetchWatch.Fetch watched;
    private final SimBackend target = backend;
    private final Host sender = server;

    Fetch(Batch batch, int place, long id) {
      super(backendHost);
      this.batch = batch;
      this.place = place;
      this.id = id;
      lifetimeNanos = batch.lifetimeNanos();
      watched = watch.arrived(serverIndex, id, server.nanos(), lifetimeNanos);
    }

    @Override
    void run() {
      target.admit(this);
    }

    Task answer(long token, int sizeBytes) {
      return new Task(sender) {
        @Override
        void run() {
          watched.end();
          batch.answer(place, Tokens.value(token, sizeBytes));
        }
      };
    }

    Task refusal() {
      return Task.of(
          sender,
          () -> {
            watched.end();
            batch.fail(place, "it queued for longer than the deadline");
          });
    }

    Task forgetting() {
      return Task.of(sender, watched::end);
    }
  }
}
