package io.tailblame.lab.micro;

import io.tailblame.cluster.memory.CacheMemory;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times the store as a server meets it: one page at a time, with other work in between that has
 * emptied the core's caches. A page's misses are stored later, when the caches are cold again.
 */
@Command(name = "cold", description = "Times a scenario's reads and admissions with cold caches.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class ColdCommand implements Callable<Integer>, ValueSink {
  private static final int LINE_BYTES = 64;

  /** Several times a core's own cache. */
  private static final int OTHER_WORK_BYTES = 8 << 20;

  @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
  private Path file;

  @Option(names = "--fill", description = "Untimed pages (default: ${DEFAULT-VALUE}).")
  private int fillPages = 300_000;

  @Option(names = "--pages", description = "Timed pages (default: ${DEFAULT-VALUE}).")
  private int timedPages = 20_000;

  @Option(names = "--shared-memory", description = "As for a server (default: ${DEFAULT-VALUE}).")
  private String sharedMemory = CacheMemory.OFF;

  private final ByteBuffer otherWork = ByteBuffer.allocateDirect(OTHER_WORK_BYTES);
  private final byte[] reply = new byte[BackendSpec.MAX_VALUE_BYTES];
  private int replyBytes;
  private PageGenerator pages;
  private Store store;
  private List<Partition> partitions;

  private record Timing(int reads, long readNanos, int offers, long offerNanos) {}

  @Override
  public Integer call() {
    Scenario read = ScenarioReader.read(file);
    Scenario scenario = read.withRun(read.seed(), 0, ScenarioReader.MAX_RUN_NANOS);
    pages = new PageGenerator(scenario, new Timeline(read), 0, 1);
    try (CacheMemory memory =
        CacheMemory.open(
            sharedMemory, new CacheMemory.Owner("micro-cold", ""), read.cacheBytes())) {
      store = memory.store();
      partitions = scenario.backends().stream().map(spec -> store.open(spec.name())).toList();
      store.allocate(lending(scenario));
      for (int page = 0; page < fillPages; page++) {
        serve(false);
      }
      print(Stream.generate(this::serveCold).limit(timedPages).toList());
    }
    return 0;
  }

  private static Allocation lending(Scenario scenario) {
    int each = Share.WHOLE / scenario.backends().size();
    Share share =
        new Share(each, each / 4, true, false, Terms.guaranteeing(each / 10, Share.WHOLE));
    Map<String, Share> shares = new HashMap<>();
    scenario.backends().forEach(spec -> shares.put(spec.name(), share));
    return new Allocation(Allocation.Mode.LENDING, shares);
  }

  private Timing serveCold() {
    return serve(true);
  }

  private Timing serve(boolean cold) {
    PageRequest page = Objects.requireNonNull(pages.next());
    int count = page.lookups();
    doOtherWork(cold);
    Partition[] from = new Partition[count];
    Key[] keys = new Key[count];
    Arrays.setAll(from, i -> partitions.get(page.backends()[i]));
    Arrays.setAll(keys, i -> Keyspace.key(page.ids()[i]));
    int[] missed = new int[count];
    int misses = 0;
    long startNanos = System.nanoTime();
    store.warm(from, keys, count);
    for (int i = 0; i < count; i++) {
      missed[misses] = i;
      misses += from[i].read(keys[i], this) == Partition.ABSENT ? 1 : 0;
    }
    long readNanos = System.nanoTime() - startNanos;

    doOtherWork(cold);
    Value[] values = new Value[misses];
    for (int miss = 0; miss < misses; miss++) {
      int i = missed[miss];
      keys[i] = Keyspace.key(page.ids()[i]);
      values[miss] = Value.wrap(new byte[pages.sizeBytes(page.backends()[i], page.ids()[i])]);
    }
    startNanos = System.nanoTime();
    for (int miss = 0; miss < misses; miss++) {
      Key key = keys[missed[miss]];
      from[missed[miss]].write(key, values[miss], 1, tierOf(key));
    }
    return new Timing(count, readNanos, misses, System.nanoTime() - startNanos);
  }

  /** About a quarter of what a pooled server is offered is for keys at home there. */
  private static Tier tierOf(Key key) {
    return (key.hash() >>> Integer.SIZE & 3) == 0 ? Tier.HOME : Tier.COPY;
  }

  private void doOtherWork(boolean cold) {
    for (int at = 0; cold && at < OTHER_WORK_BYTES; at += LINE_BYTES) {
      otherWork.put(at, (byte) at);
    }
  }

  /** It leaves out the slowest 1% of pages, which on a shared machine were descheduled. */
  private static void print(List<Timing> all) {
    List<Timing> kept =
        all.stream()
            .sorted(Comparator.comparingLong(each -> each.readNanos() + each.offerNanos()))
            .limit(Math.max(1, all.size() * 99L / 100))
            .toList();
    double reads = kept.stream().mapToLong(Timing::reads).sum();
    double offers = kept.stream().mapToLong(Timing::offers).sum();
    System.out.printf(
        "%.0f ns a read, %.0f ns an offer, %.2f%% misses%n",
        kept.stream().mapToLong(Timing::readNanos).sum() / reads,
        kept.stream().mapToLong(Timing::offerNanos).sum() / offers,
        100 * offers / reads);
  }

  @Override
  public void begin(int lengthBytes, int sizeBytes) {
    replyBytes = 0;
  }

  @Override
  public void append(ByteBuffer source, int offset, int length) {
    source.get(offset, reply, replyBytes, length);
    replyBytes += length;
  }

  @Override
  public void notFound() {
    replyBytes = 0;
  }
}
