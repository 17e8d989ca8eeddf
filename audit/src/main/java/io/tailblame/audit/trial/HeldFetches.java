package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.audit.Client;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.Key;
import io.tailblame.audit.Link;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Promise;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Counts the servers' fetches on the wire, whatever the source's protocol. Their replies are held
 * back meanwhile, so each fetch that is seen is still outstanding.
 */
final class HeldFetches {
  private static final int DEFAULT_MAX_FETCHES = 256;

  /** No other step reads a key from here on. */
  private static final int FIRST_RANK = 700_001;

  private static final int PAGES_PER_SERVER = 8;
  private static final int PAGE_KEYS = 200;
  private static final int PAGE_GAP_MS = 40;

  /** Protocols spell a number as text, as four bytes in either order, or as a Protobuf varint. */
  private static final List<IntFunction<String>> SPELLINGS =
      List.of(
          Integer::toString,
          HeldFetches::bigEndian,
          rank -> bigEndian(Integer.reverseBytes(rank)),
          rank ->
              new String(new int[] {128 + rank % 128, 128 + (rank >> 7) % 128, rank >> 14}, 0, 3));

  private final Stage stage;
  private final List<String> servers;

  HeldFetches(Stage stage) {
    this.stage = stage;
    servers = TrialFleet.names(stage.fleet.servers);
  }

  /** A server in whose requests no key is recognised gives no case. */
  void judge() throws Exception {
    List<Key> one = Key.range(stage.backend, FIRST_RANK, 1);
    requestsFor(one, page -> one).forEach(this::judgeOneKey);
    List<Key> keys = Key.range(stage.backend, FIRST_RANK + 1, PAGES_PER_SERVER * PAGE_KEYS);
    requestsFor(keys, page -> keys.subList(page * PAGE_KEYS, (page + 1) * PAGE_KEYS))
        .forEach((server, requests) -> judgeManyKeys(server, String.join("", requests), keys));
  }

  private void judgeOneKey(String server, Collection<String> requests) {
    long fetches = 0;
    for (IntFunction<String> spelling : SPELLINGS) {
      String rank = spelling.apply(FIRST_RANK);
      fetches = Math.max(fetches, requests.stream().filter(it -> it.contains(rank)).count());
    }
    check(Promise.ONE_FETCH, server, fetches, 1);
  }

  private void judgeManyKeys(String server, String requests, List<Key> keys) {
    long fetches = 0;
    for (IntFunction<String> spelling : SPELLINGS) {
      fetches = Math.max(fetches, spell(keys, spelling).filter(requests::contains).count());
    }
    check(Promise.FETCH_CAP, server, fetches, DEFAULT_MAX_FETCHES);
  }

  private void check(Promise promise, String server, long fetches, int most) {
    if (fetches > 0) {
      stage.verdict.check(
          promise, fetches <= most, () -> server + " had " + fetches + " fetches held");
    }
  }

  /**
   * Sends each server these pages, one soon after another, and returns its requests for the keys.
   */
  private Map<String, Collection<String>> requestsFor(List<Key> keys, IntFunction<List<Key>> pages)
      throws Exception {
    Map<String, Collection<String>> requests = new ConcurrentHashMap<>();
    List<String> marks = SPELLINGS.stream().flatMap(spelling -> spell(keys, spelling)).toList();
    List<Link> links =
        stage.fleet.backendCircuits.stream().flatMap(it -> it.from(servers).stream()).toList();
    for (Link link : links) {
      Collection<String> held =
          requests.computeIfAbsent(link.name, server -> new ConcurrentLinkedQueue<>());
      link.holdRepliesTo(
          request -> marks.stream().anyMatch(request::contains) && held.add(request));
    }
    stage.striker.hold(
        stage.backend.host(),
        "replies held",
        Effect.BACKEND_DOWN,
        0,
        () -> send(pages),
        () -> links.forEach(Link::release));
    Threads.sleep(PageJudge.RECOVERY_MS);
    return requests;
  }

  private static Stream<String> spell(List<Key> keys, IntFunction<String> spelling) {
    return keys.stream().mapToInt(Key::rank).mapToObj(spelling);
  }

  private void send(IntFunction<List<Key>> pages) throws Exception {
    List<Task> reads = new ArrayList<>();
    for (int page = 0; page < PAGES_PER_SERVER; page++) {
      int delayMs = page * PAGE_GAP_MS;
      List<Key> keys = pages.apply(page);
      reads.add(
          Threads.forEach(
              stage.fleet.servers,
              server -> {
                try (Client client = stage.fleet.client(server)) {
                  Threads.sleep(delayMs);
                  stage.history.pages.addAll(client.read(Read.PLAIN, List.of(keys)));
                }
              }));
    }
    Threads.runAll(reads);
  }

  private static String bigEndian(int number) {
    return new String(ByteBuffer.allocate(Integer.BYTES).putInt(number).array(), ISO_8859_1);
  }
}
