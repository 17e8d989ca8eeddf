package io.tailblame.lab.baseline;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailblame.data.HeapSink;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.store.Usage;
import io.tailblame.lab.baseline.ScenarioGenerator.Trait;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Event;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.PageKind;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Scenarios;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Share;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BaselineTest {
  private static final int CAPACITY = 100_000;

  private static Allocation halves(Mode mode) {
    Share half = new Share(Share.WHOLE / 2, 0, false);
    return new Allocation(mode, Map.of("a", half, "b", half));
  }

  private static void fill(Partition partition, int count, Tier tier) {
    for (int id = 1; id <= count; id++) {
      partition.write(Keyspace.key(id), Tokens.value(id, 1000), 0, tier);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD", "SHARED"})
  void lruHoldsExactlyWhatAnAccessOrderedMapWould(Mode mode) {
    Store store = new LruStore(CAPACITY);
    store.allocate(halves(mode));
    List<Partition> partitions = List.of(store.open("a"), store.open("b"));
    List<Map<Long, Integer>> models =
        List.of(new LinkedHashMap<>(16, 1, true), new LinkedHashMap<>(16, 1, true));
    SplittableRandom random = new SplittableRandom(1);
    HeapSink sink = new HeapSink();
    for (int step = 0; step < 50_000; step++) {
      long id = random.nextLong(1, 600);
      Partition partition = partitions.get((int) id % 2);
      Map<Long, Integer> model = models.get(mode == Mode.HARD ? (int) id % 2 : 0);
      Integer sizeBytes = model.get(id);
      long stamp = partition.read(Keyspace.key(id), sink);
      assertThat(stamp).isEqualTo(sizeBytes == null ? Partition.ABSENT : id);
      assertThat(sizeBytes == null || sink.value().sizeBytes() == sizeBytes).isTrue();
      if (step % 10 == 0) {
        partition.remove(Keyspace.key(id));
        model.remove(id);
      } else if (sizeBytes == null || step % 7 == 0) {
        model.put(id, random.nextInt(1, 1000));
        partition.write(Keyspace.key(id), Tokens.value(id, model.get(id)), id, Tier.HOME);
        int limit = mode == Mode.HARD ? CAPACITY / 2 : CAPACITY;
        while (model.values().stream().mapToInt(size -> size).sum() > limit) {
          model.remove(model.keySet().iterator().next());
        }
      }
    }
  }

  @Test
  void lruLendsIdleSpaceAndTakesItBackOnlyAsNeeded() {
    Store store = new LruStore(CAPACITY);
    store.allocate(halves(Mode.LENDING));
    fill(store.open("a"), 200, Tier.HOME);
    fill(store.open("b"), 30, Tier.HOME);
    assertThat(store.usage().values()).map(Usage::heldBytes).containsExactly(70_000L, 30_000L);
    store.allocate(halves(Mode.HARD));
    assertThat(store.usage().values()).map(Usage::heldBytes).containsExactly(50_000L, 30_000L);
  }

  @Test
  void sharedLruLeavesCopiesATenth() {
    Store store = new LruStore(CAPACITY);
    fill(store.open("a"), 200, Tier.COPY);
    fill(store.open("b"), 200, Tier.HOME);
    assertThat(store.usage().values()).map(Usage::heldBytes).containsExactly(10_000L, 90_000L);
  }

  @Test
  void caffeineKeepsBackendsApartWithinOneCapacity() {
    Store store = new CaffeineStore(CAPACITY);
    Partition a = store.open("a");
    Partition b = store.open("b");
    fill(a, 50, Tier.HOME);
    a.restamp(Keyspace.key(7), stamp -> 9);
    assertThat(a.read(Keyspace.key(7), new HeapSink())).isEqualTo(9);
    assertThat(b.read(Keyspace.key(7), new HeapSink())).isEqualTo(Partition.ABSENT);
    fill(b, 500, Tier.HOME);
    assertThat(store.usage().values().stream().mapToLong(Usage::heldBytes).sum())
        .isEqualTo(CAPACITY);
  }

  @Test
  void loadedDiceKeepCaffeinesOddsAndRollAlikeOnAnyThread() {
    int[] here = luckyRolls();
    assertThat(here).hasSizeBetween(900, 1100);
    assertThat(CompletableFuture.supplyAsync(BaselineTest::luckyRolls).join()).isEqualTo(here);
  }

  /** Rolls as Caffeine's admission does, four times in each call to the cache. */
  private static int[] luckyRolls() {
    return IntStream.range(0, 128_000)
        .filter(
            roll -> {
              if (roll % 4 == 0) {
                ThreadDice.load(roll / 4);
              }
              ThreadDice.shake();
              return (ThreadLocalRandom.current().nextInt() & 127) == 0;
            })
        .toArray();
  }

  @Test
  void generatedScenariosAreValidAndVaried() {
    assertThat(
            IntStream.range(0, 100)
                .map(seed -> Scenarios.parse(ScenarioGenerator.generate(seed, Set.of())).servers()))
        .allMatch(servers -> servers >= 3 && servers <= 40)
        .contains(3)
        .anyMatch(servers -> servers > 30);
    assertThat(ScenarioGenerator.generate(5, Set.of()))
        .isEqualTo(ScenarioGenerator.generate(5, Set.of()));
  }

  @Test
  void somePooledScenariosSurgeAndSomeLoseServers() {
    List<String> texts =
        IntStream.range(0, 30)
            .mapToObj(seed -> ScenarioGenerator.generate(seed, Set.of(Trait.POOLED)))
            .toList();

    assertThat(texts)
        .allMatch(text -> Scenarios.parse(text).servers() >= 4)
        .anyMatch(text -> text.contains("traffic:"))
        .anyMatch(text -> text.contains("restart_servers:"));
  }

  @Test
  void noBackendOfAOneOffScenarioHasASecondSpell() {
    Pattern spell = Pattern.compile("backends: \\[[^]]+](?=, (slowdown|traffic))");
    for (int seed = 0; seed < 100; seed++) {
      Set<Trait> traits = Set.of(Trait.ONE_OFF, seed % 2 == 0 ? Trait.POOLED : Trait.LEAN);
      String text = ScenarioGenerator.generate(seed, traits);

      assertThat(Scenarios.parse(text).events()).isNotEmpty();
      assertThat(text).doesNotContain("every:");
      assertThat(spell.matcher(text).results().map(MatchResult::group))
          .isNotEmpty()
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void leanScenariosGiveSomeBackendsFewerWorkers() {
    assertThat(
            IntStream.range(0, 100)
                .filter(
                    seed -> firstWorkers(seed, Set.of(Trait.LEAN)) < firstWorkers(seed, Set.of())))
        .hasSizeBetween(5, 33);
  }

  @Test
  void failuresAreAddedToTheSameScenarioAndComeInEveryKind() {
    Set<Effect> seen = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      Set<Trait> plain = seed % 2 == 0 ? Set.of(Trait.POOLED) : Set.of();
      Set<Trait> failing = new HashSet<>(plain);
      failing.add(Trait.FAILURES);
      Scenario without = Scenarios.parse(ScenarioGenerator.generate(seed, plain));
      Scenario with = Scenarios.parse(ScenarioGenerator.generate(seed, failing));
      List<Event> added = with.events().subList(without.events().size(), with.events().size());

      assertThat(with.backends()).isEqualTo(without.backends());
      assertThat(with.events()).containsAll(without.events());
      assertThat(with.zones()).isGreaterThan(1);
      assertThat(added)
          .hasSizeBetween(1, 3)
          .allMatch(
              event -> event.atNanos() >= with.warmupNanos() && event.atNanos() < with.endNanos());
      added.forEach(event -> seen.add(event.effect()));
    }

    assertThat(seen)
        .containsExactlyInAnyOrder(
            Effect.LOSE_ZONE,
            Effect.SPLIT_ZONE,
            Effect.SPLIT_SERVERS,
            Effect.CUT_ZONES,
            Effect.CRASH_SERVERS,
            Effect.RELAYS_DOWN,
            Effect.RELAYS_HUNG,
            Effect.FEED_DOWN,
            Effect.FEED_RESET);
  }

  @Test
  void kindsZonesAndDisksAreAddedToTheSameKeys() {
    List<PageKind> kinds = new ArrayList<>();
    for (int seed = 0; seed < 100; seed++) {
      Scenario plain = Scenarios.parse(ScenarioGenerator.generate(seed, Set.of(Trait.POOLED)));
      Set<Trait> traits = Set.of(Trait.POOLED, Trait.KINDS, Trait.ZONES, Trait.DISKS);
      Scenario mixed = Scenarios.parse(ScenarioGenerator.generate(seed, traits));

      assertThat(mixed.backends().stream().map(BackendSpec::keys))
          .isEqualTo(plain.backends().stream().map(BackendSpec::keys).toList());
      assertThat(mixed.zones()).isGreaterThan(1);
      assertThat(mixed.cacheBytes()).isLessThan(plain.cacheBytes());
      assertThat(requireNonNull(mixed.disk()).bytes()).isGreaterThanOrEqualTo(plain.cacheBytes());
      assertThat(mixed.pages().kinds()).hasSizeBetween(2, 3);
      kinds.addAll(mixed.pages().kinds());
    }

    assertThat(kinds).anyMatch(PageKind::fresh).anyMatch(kind -> !kind.optional().isEmpty());
  }

  private static int firstWorkers(int seed, Set<Trait> traits) {
    return Scenarios.parse(ScenarioGenerator.generate(seed, traits)).backends().get(0).workers();
  }

  @Test
  void aComparisonSetsTheFirstAgainstTheBestOfTheRest() {
    Comparison comparison = new Comparison(List.of("ours", "a", "b"));
    Map.of("won", List.of(0.02, 0.3, 0.08), "lost", List.of(0.0007, 0.3, 0.0005))
        .forEach(
            (scenario, shares) -> {
              for (double share : shares) {
                ObjectNode run = JsonNodeFactory.instance.objectNode();
                comparison.add(
                    scenario,
                    List.of(run.put("windows_over_goal", share).put("slow_pages", share)));
              }
            });
    assertThat(comparison.markdown())
        .contains("| won | 2% / 2% / 0 | 30% / 30% / 0 | 8% / 8% / 0 | 0.25 |")
        .contains("or more: 1, with a median ratio of 0.25.", "are slow: lost.");
  }

  @Test
  void hindsightFindsAGainThatOnlyALargeShareBrings() {
    double[][] costs = {{9, 9, 9, 9, 0, 0}, {5, 5, 4, 3, 2, 1}};
    assertThat(HindsightSplit.cheapest(costs, 5)).containsExactly(4, 1);
  }
}
