package io.tailblame.lab.sim;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.lab.baseline.Tokens;
import io.tailblame.lab.scenario.PageKind;
import io.tailblame.lab.scenario.Retries;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.PageRequest;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An attempt at a page, from when a client sends it until its values are checked. */
final class OpenPage extends Task implements ValueSink {
  private final SimServer server;
  private final PageRequest request;
  private final PageKind kind;
  private final Balancer clients;

  /** When the page's first attempt began, if this is a later one. */
  private final long firstNanos;

  /** Whether the client has scored it, or gone on to another attempt. */
  private boolean settled;

  private boolean thin;
  private long sunk;

  OpenPage(Balancer clients, SimServer server, PageRequest request, long firstNanos) {
    super(server.machine);
    this.clients = clients;
    this.firstNanos = firstNanos;
    this.server = server;
    this.request = request;
    this.kind = server.world.scenario.kind(request.kind());
  }

  /** Makes the keys, and loads what their lookups will need, so that waits for memory overlap. */
  private Key[] warm(SimServer.Run run) {
    int count = request.lookups();
    int[] backendOf = request.backends();
    Backend[] from = new Backend[count];
    Key[] keys = new Key[count];
    for (int i = 0; i < count; i++) {
      from[i] = run.backends()[backendOf[i]];
      keys[i] = Keyspace.key(request.ids()[i]);
    }
    run.engine().warm(from, keys, count);
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += server.versions[backendOf[i]].touch(request.ids()[i]);
    }
    sunk = touched;
    return keys;
  }

  @Override
  void run() {
    server.open.add(this);
    Retries retries = server.world.scenario.pages().retries();
    if (retries.timesOut()) {
      host.schedule(retries.timeoutNanos(), () -> settle(request.lookups()));
    }
    SimServer.Run run = server.listeningRun();
    if (run == null) {
      abandon();
    } else {
      run.host().execute(Task.of(run.host(), () -> start(run)));
    }
  }

  private void start(SimServer.Run run) {
    Key[] keys = warm(run);
    long[] tokens = new long[keys.length];
    @Nullable Miss[] misses = new Miss[keys.length];
    Page page = run.engine().openPage(server.world.kinds.all().get(request.kind()), atNanos);
    Round round = page.round();
    Capacity capacity = server.world.setup.capacity();
    run.host().spend(keys.length * capacity.lookupNanos());
    long nowNanos = host.nanos();
    if (capacity.codeTakesTime()
        && !run.engine().gate().admits(page.rank(), nowNanos - atNanos, nowNanos)) {
      round.shed();
    }
    for (int i = 0; i < keys.length; i++) {
      int backend = request.backends()[i];
      Backend from = run.backends()[backend];
      Miss miss =
          kind.fresh() ? round.lookupFresh(from, keys[i]) : round.lookup(from, keys[i], this);
      server.tally.lookedUp(backend, miss);
      tokens[i] = sunk;
      misses[i] = miss;
    }
    round.send(
        () -> {
          page.close();
          // If a pause has outlasted its values, the page may use none of them.
          end(round.freshUntilNanos() > host.nanos() ? check(tokens, misses) : keys.length);
        });
  }

  /** Checks the values, and returns how many lookups have none. */
  private int check(long[] tokens, @Nullable Miss[] misses) {
    int failed = 0;
    boolean waited = false;
    for (int i = 0; i < tokens.length; i++) {
      Miss miss = misses[i];
      Value value = miss == null ? null : miss.value();
      if (miss != null && miss.isLeftOut() && kind.isOptional(request.backends()[i])) {
        thin = true;
        continue;
      }
      waited |= miss != null;
      if (miss != null && value == null) {
        failed++;
        continue;
      }
      long token = value == null ? tokens[i] : Tokens.of(value);
      Versions versions = server.versions[request.backends()[i]];
      if (versions.judge(
          server.index, request.ids()[i], token, atNanos, host.nanos(), kind.deadlineNanos())) {
        server.tally.provenCurrent++;
      }
    }
    if (waited && (failed > 0 || host.nanos() - atNanos > kind.goalNanos())) {
      server.tally.blameLastMiss();
    }
    return failed;
  }

  /** Ends a page that will get no answer. */
  void abandon() {
    end(request.lookups());
  }

  private void end(int failedLookups) {
    server.open.remove(this);
    server.world.checker.pageEnded(server.index, atNanos, host.nanos(), kind.deadlineNanos());
    settle(failedLookups);
  }

  private void settle(int failedLookups) {
    if (settled) {
      return;
    }
    settled = true;
    long arrivalNanos = request.retries() == 0 ? atNanos : firstNanos;
    if (failedLookups == 0 || !clients.retry(server, request, arrivalNanos)) {
      server.world.pageEnded(request, arrivalNanos, host.nanos(), failedLookups, thin);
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
