package io.tailblame.lab.sim;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.lab.baseline.Tokens;
import io.tailblame.lab.traffic.PageRequest;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A page from its arrival at a server until it is scored and its values are checked. */
final class OpenPage implements ValueSink {
  private final World world;
  private final SimBackend[] truth;
  private final PageRequest request;
  private final Set<OpenPage> open;
  private final long[] tokens;
  private final @Nullable Miss[] misses;
  private long sunk;

  /** Adds itself to {@code open} until it ends. */
  OpenPage(World world, SimBackend[] truth, PageRequest request, Set<OpenPage> open) {
    this.world = world;
    this.truth = truth;
    this.request = request;
    this.open = open;
    tokens = new long[request.lookups()];
    misses = new Miss[request.lookups()];
    open.add(this);
  }

  void start(Engine engine, Backend[] backends, Key[] keys) {
    int[] backendOf = request.backends();
    for (int i = 0; i < keys.length; i++) {
      sunk += backends[backendOf[i]].touchIndex(keys[i]);
    }
    for (int i = 0; i < keys.length; i++) {
      sunk += backends[backendOf[i]].touchEntry(keys[i]);
    }
    Page page = engine.openPage(request.arrivalNanos());
    Round round = page.round();
    for (int i = 0; i < keys.length; i++) {
      SimBackend backend = truth[backendOf[i]];
      backend.lookups++;
      Miss miss = round.lookup(backends[backendOf[i]], keys[i], this);
      if (miss == null) {
        tokens[i] = sunk;
      } else {
        backend.misses++;
        miss.whenEnded(backend.noteWait);
        misses[i] = miss;
      }
    }
    world.lastWaitedFor = null;
    round.send(
        () -> {
          page.close();
          finish(round.freshUntilNanos() > world.nanos());
        });
  }

  /** Ends the page. If a pause has outlasted its values, all its lookups fail, as in a reply. */
  private void finish(boolean fresh) {
    int failed = 0;
    for (int i = 0; i < tokens.length; i++) {
      Miss miss = misses[i];
      Value value = miss == null ? null : miss.value();
      if (!fresh || (miss != null && value == null)) {
        failed++;
      } else {
        long token = value == null ? tokens[i] : Tokens.of(value);
        truth[request.backends()[i]].check(
            request.server(), request.ids()[i], token, request.arrivalNanos());
      }
    }
    boolean slow =
        failed > 0 || world.nanos() - request.arrivalNanos() > world.scenario.goalNanos();
    if (slow && world.lastWaitedFor != null) {
      world.lastWaitedFor.slowPagesBlocked++;
    }
    score(failed);
  }

  /** Ends a page that will get no answer. */
  void abandon() {
    score(request.lookups());
  }

  private void score(int failedLookups) {
    open.remove(this);
    long arrivalNanos = request.arrivalNanos();
    world.checker.pageEnded(request.server(), arrivalNanos, world.nanos());
    int server = request.server();
    long latencyNanos = world.nanos() - arrivalNanos;
    world.scores.page(server, arrivalNanos, latencyNanos, request.lookups(), failedLookups);
    if (world.healthyScores != null
        && !world.checker.faults().wasHit(server, arrivalNanos, world.nanos())) {
      world.healthyScores.page(
          server, arrivalNanos, latencyNanos, request.lookups(), failedLookups);
    }
  }

  @Override
  public void begin(int lengthBytes, int sizeBytes) {
    sunk = 0;
  }

  @Override
  public void append(ByteBuffer source, int offset, int length) {
    for (int i = 0; i < length; i++) {
      sunk = sunk << Byte.SIZE | Byte.toUnsignedInt(source.get(offset + i));
    }
  }

  @Override
  public void notFound() {
    sunk = 0;
  }
}
