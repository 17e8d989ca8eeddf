package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.testkit.Child;
import io.tailblame.time.Tasks;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Loads a Kafka feed on real processes, and checks every read. It takes minutes, so it runs only
 * when named. See docs/kafka.md.
 *
 * <p>Clients read 100,000 warm keys at Zipf 0.9, 3,000 a second, and write 50 a second.
 */
class KafkaTrial {
  private static final String PROOF = System.getProperty("trial.proof", "service");
  private static final boolean FAULTS = Boolean.getBoolean("trial.faults");

  /** More changes a second, to keys that nobody reads. */
  private static final int CHANGES = Integer.getInteger("trial.changes", 0);

  private static final double[] WEIGHTS =
      IntStream.range(0, TrialRig.KEYS).mapToDouble(rank -> Math.pow(rank + 1, -0.9)).toArray();

  static {
    Arrays.parallelPrefix(WEIGHTS, Double::sum);
  }

  @AutoClose private final TrialRig rig = ScratchKafka.call(() -> new TrialRig(PROOF, FAULTS));

  @AutoClose
  private final Socket client =
      ScratchKafka.call(() -> new Socket(InetAddress.getLoopbackAddress(), rig.server.port()));

  private final BufferedReader replies =
      ScratchKafka.call(
          () -> new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8)));

  @AutoClose
  private final Producer<byte[], byte[]> bulk =
      rig.controller.producer(
          Map.of(
              "linger.ms",
              20,
              "batch.size",
              (3 << 20) / TrialRig.PARTITIONS,
              "compression.type",
              "lz4"));

  private final TrialHistory history = new TrialHistory();
  private final List<Double> ages = new ArrayList<>();
  private int version;
  private long bulkChanges;
  private volatile boolean over;

  @Test
  void noReadIsWrongOrStale() throws Exception {
    eventually()
        .until(
            () ->
                rig.relays.stream()
                    .allMatch(relay -> relay.output().contains("Following the changes")));
    letTheBoundPass();
    for (int first = 0; first < TrialRig.KEYS; first += 100) {
      page(IntStream.range(first, first + 100).toArray());
    }
    long[] before = lookupsAndHits();
    long beganNanos = System.nanoTime();
    var load =
        List.of(
            repeat(300, this::read),
            repeat(50, this::write),
            repeat(7, this::sampleAge),
            repeat(20, this::changeInBulk));
    if (FAULTS) {
      breakEachProcess();
    } else {
      SECONDS.sleep(Integer.getInteger("trial.seconds", 60));
    }
    over = true;
    double seconds = (System.nanoTime() - beganNanos) / 1e9;
    load.forEach(CompletableFuture::join);
    long[] after = lookupsAndHits();
    double hitPercent = 100.0 * (after[1] - before[1]) / (after[0] - before[0]);
    Collections.sort(ages);
    System.out.printf(
        "%s%s%nTRIAL %s for %.0f s: %s, %.1f%% hits, %.0f more changes a second, evidence %.2f s old at the median and %.2f s at most%n",
        rig.relays.get(0).output(),
        rig.server.output(),
        PROOF,
        seconds,
        history,
        hitPercent,
        bulkChanges / seconds,
        ages.get(ages.size() / 2),
        Collections.max(ages));
    assertThat(history.counts())
        .containsEntry("stale", 0)
        .containsEntry("wrong", 0)
        .containsKeys("right", "writes");
    assertThat(hitPercent).isGreaterThan(FAULTS ? 30 : 95);
  }

  private CompletableFuture<Void> repeat(int perSecond, Callable<?> step) {
    return CompletableFuture.runAsync(
        () -> {
          for (long dueNanos = System.nanoTime(); !over; dueNanos += 1_000_000_000 / perSecond) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            ScratchKafka.call(step);
          }
        },
        task -> Tasks.daemons("load").newThread(task).start());
  }

  private static int pick() {
    int found =
        Arrays.binarySearch(
            WEIGHTS, ThreadLocalRandom.current().nextDouble(WEIGHTS[WEIGHTS.length - 1]));
    return found < 0 ? -found - 1 : found;
  }

  private Void read() throws IOException {
    int[] keys = IntStream.generate(KafkaTrial::pick).limit(10).toArray();
    String[] values = page(keys);
    IntStream.range(0, keys.length).forEach(each -> history.read(keys[each], values[each]));
    return null;
  }

  private String[] page(int[] keys) throws IOException {
    String command =
        IntStream.of(keys)
            .mapToObj(key -> " p:" + key)
            .collect(Collectors.joining("", "MGET", "\r\n"));
    client.getOutputStream().write(command.getBytes(UTF_8));
    String[] values = new String[keys.length];
    boolean refused = replies.readLine().startsWith("-");
    for (int each = 0; each < keys.length && !refused; each++) {
      String head = replies.readLine();
      values[each] =
          head.startsWith("-") ? null : head.equals("$-1") ? "not found" : replies.readLine();
    }
    return values;
  }

  private Void write() {
    int key = pick();
    history.sending(key, ++version);
    try (Socket writer = new Socket(InetAddress.getLoopbackAddress(), rig.writer.port())) {
      writer.getOutputStream().write(ByteBuffer.allocate(8).putInt(key).putInt(version).array());
      if (writer.getInputStream().read() == 1) {
        history.acknowledged(key, version);
      }
    } catch (IOException e) {
      // The write may or may not have been made.
    }
    return null;
  }

  private Void changeInBulk() {
    int count = CHANGES / 20;
    if (PROOF.equals("debezium") && count > 0) {
      long first = TrialRig.KEYS + bulkChanges % (TrialRig.KEYS - count);
      rig.database.sql(
          "UPDATE p SET v = v + 1 WHERE id >= %d AND id < %d".formatted(first, first + count));
    } else {
      byte[] value = new byte[200];
      for (int each = 0; each < count; each++) {
        var unused =
            bulk.send(
                new ProducerRecord<>(
                    "events", ("sku" + (bulkChanges + each)).getBytes(UTF_8), value));
      }
    }
    bulkChanges += count;
    return null;
  }

  private Void sampleAge() throws IOException {
    try (var metrics =
        URI.create("http://127.0.0.1:" + rig.httpPort + "/metrics").toURL().openStream()) {
      ages.add(
          Double.parseDouble(
              find(
                      "tailblame_feed_age_seconds\\{.*} (\\S+)",
                      new String(metrics.readAllBytes(), UTF_8))
                  .group(1)));
    }
    return null;
  }

  private long[] lookupsAndHits() throws IOException {
    client.getOutputStream().write("INFO\r\nPING\r\n".getBytes(UTF_8));
    String info =
        replies.lines().takeWhile(line -> !line.equals("+PONG")).collect(Collectors.joining("\n"));
    Matcher counts = find(",lookups=(\\d+),hits=(\\d+)", info);
    return new long[] {Long.parseLong(counts.group(1)), Long.parseLong(counts.group(2))};
  }

  private static Matcher find(String pattern, String text) {
    Matcher matcher = Pattern.compile(pattern).matcher(text);
    assertThat(matcher.find()).isTrue();
    return matcher;
  }

  private void breakEachProcess() throws Exception {
    for (Child process :
        new LinkedHashSet<>(
            List.of(rig.publisher, rig.writer, rig.relays.get(0), rig.relays.get(1)))) {
      strike(process::pause, 6, process::resume);
      strike(process::kill, 3, process::restart);
    }
    strike(() -> rig.relays.forEach(Child::pause), 6, () -> rig.relays.forEach(Child::resume));
    strike(rig.broker.process::pause, 4, rig.broker.process::resume);
    failOver(rig.broker.process::pause, rig.broker.process::resume);
    failOver(rig.broker.process::kill, rig.broker.process::restart);
    failOver(
        () -> {
          rig.broker.cutOffFromController();
          rig.broker.cutOffFromReplicas();
        },
        rig.broker::mendLinks);
  }

  /**
   * Strikes the broker for longer than an election takes, and then gives it back its partitions.
   */
  private void failOver(Runnable fault, Runnable mend) throws Exception {
    strike(fault, 25, mend);
    rig.controller.admin().electLeaders(ElectionType.PREFERRED, null).partitions().get();
    SECONDS.sleep(4);
  }

  private static void strike(Runnable fault, int seconds, Runnable mend)
      throws InterruptedException {
    System.out.println(Instant.now() + " a fault of " + seconds + " s begins");
    fault.run();
    SECONDS.sleep(seconds);
    mend.run();
    SECONDS.sleep(8);
  }
}
