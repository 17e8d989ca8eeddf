package io.tailblame.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.VirtualTime;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Round;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.peer.Frame;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.peer.Pool;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Damages the frames that one real pool sends to another. */
class FrameFuzzTest {
  private final VirtualTime time = new VirtualTime();
  private final ChangeLog changes = ChangeLog.origin(1, 1 << 16);
  private final Map<String, Pool> pools = new HashMap<>();
  private final Map<MessageKind, byte[]> longestToA = new EnumMap<>(MessageKind.class);
  private final List<byte[]> heldFromA = new ArrayList<>();

  /** The longest frame of each kind and form that is about drops. */
  private final Map<String, byte[]> dropsToA = new TreeMap<>();

  private boolean holding;
  private int nextKey;

  @Test
  void everyKindOfFrameIsReadOrRefused() {
    Engine a = start("a");
    Engine b = start("b");
    pools.values().forEach(pool -> pool.setMembers(pools.keySet()));
    time.runMillis(2000);
    sendPage(a);
    sendPage(b);
    List.of(a, b).forEach(each -> each.backend("stock").drop(Key.of("k0")));
    time.runMillis(1000);
    var unused = pools.get("b").handOver();
    time.runMillis(1000);
    assertThat(longestToA).containsKeys(MessageKind.ASK, MessageKind.TRANSFER, MessageKind.PONG);
    assertThat(longestToA).containsKeys(MessageKind.DROP, MessageKind.DROPS_HEARD);
    Fuzzer.of(List.copyOf(longestToA.values()))
        .refusingWith(IllegalArgumentException.class)
        .allowingBytes(1 << 20)
        .run(input -> pools.get("a").receive("b", ByteBuffer.wrap(input)));

    pools.get("a").setMembers(List.of(), "A", Map.of("b", "B"));
    Fuzzer.of(List.copyOf(longestToA.values()))
        .refusingWith(IllegalArgumentException.class)
        .allowingBytes(1 << 20)
        .run(input -> pools.get("a").receive("b", ByteBuffer.wrap(input)));
  }

  @Test
  void everyFormOfFrameAboutDropsIsReadOrRefused() {
    Engine b = start("b");
    b.backend("stock").drop(Key.of("before"));
    Engine a = start("a");
    a.backend("stock").drop(Key.of("before"));
    pools.values().forEach(pool -> pool.setMembers(pools.keySet()));
    time.runMillis(2000);
    List.of(a, b).forEach(each -> each.backend("stock").drop(Key.of("k0")));
    time.runMillis(1000);
    assertThat(dropsToA)
        .containsKeys("DROP 6", "DROP 7", "DROP 8", "DROPS_HEARD 6", "DROPS_HEARD 8");

    Fuzzer.of(List.copyOf(dropsToA.values()))
        .refusingWith(IllegalArgumentException.class)
        .allowingBytes(1 << 20)
        .run(input -> pools.get("a").receive("b", ByteBuffer.wrap(input)));
  }

  /** A reply is read only while its ask is open, so each case is given the id of a new one. */
  @Test
  void aDamagedReplyIsReadOrRefused() {
    Engine a = start("a");
    start("b");
    pools.values().forEach(pool -> pool.setMembers(pools.keySet()));
    time.runMillis(2000);
    sendPage(a);
    time.runMillis(10);
    holding = true;
    Fuzzer.of(List.of(longestToA.get(MessageKind.REPLY), longestToA.get(MessageKind.FETCHED)))
        .refusingWith(IllegalArgumentException.class)
        .allowingBytes(1 << 20)
        .thinnedBy(5)
        .run(
            input -> {
              byte[] reply = input.clone();
              heldFromA.clear();
              sendPage(a);
              if (!heldFromA.isEmpty() && reply.length > Long.BYTES) {
                System.arraycopy(heldFromA.get(0), 1, reply, 1, Long.BYTES);
              }
              pools.get("a").receive("b", ByteBuffer.wrap(reply));
            });
  }

  private Engine start(String name) {
    Engine engine = new Engine(new ArenaStore(1 << 20), time, name.hashCode());
    engine.addBackend(BackendSettings.of("stock", FrameFuzzTest::fetch).withFeed(changes));
    pools.put(name, engine.joinCell(name, (peer, frame) -> carry(name, peer, frame), time));
    return engine;
  }

  private static void fetch(Batch batch) {
    for (int i = 0; i < batch.keys().size(); i++) {
      batch.answer(i, Value.wrap(new byte[20]));
    }
  }

  private void carry(String from, String to, Frame frame) {
    byte[] bytes = Arrays.copyOf(frame.array(), frame.length());
    if (holding) {
      heldFromA.add(bytes);
      return;
    }
    if (to.equals("a") && frame.kind().name().startsWith("DROP")) {
      String form = frame.kind() + " " + bytes[1 + Long.BYTES];
      dropsToA.merge(form, bytes, (one, two) -> one.length > two.length ? one : two);
    }
    if (to.equals("a")) {
      longestToA.merge(frame.kind(), bytes, (one, two) -> one.length > two.length ? one : two);
    }
    time.schedule(1000, () -> pools.get(to).receive(from, ByteBuffer.wrap(bytes)));
  }

  private void sendPage(Engine engine) {
    Backend backend = engine.backend("stock");
    Round round = engine.openPage().round();
    for (int i = 0; i < 8; i++) {
      round.lookup(backend, Key.of("k" + nextKey++), new HeapSink());
    }
    round.send(() -> {});
  }
}
