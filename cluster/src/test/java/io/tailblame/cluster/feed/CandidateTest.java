package io.tailblame.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tailblame.cluster.Fuzz;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CandidateTest {
  private static final List<Topic> FEEDS =
      IntStream.range(0, 20).mapToObj(number -> Topic.of("b" + number, "data")).toList();

  private static List<Candidate> fleet(int servers, int zones, Function<Topic, String> originOf) {
    long[] offers =
        FEEDS.stream()
            .mapToLong(feed -> Candidate.offer(feed, originOf.apply(feed)))
            .sorted()
            .toArray();
    return IntStream.range(0, servers)
        .mapToObj(number -> new Candidate("s" + number, "z" + number % zones, offers))
        .toList();
  }

  private static List<Candidate> standInsOfAllFeeds(List<Candidate> fleet) {
    return FEEDS.stream()
        .flatMap(feed -> Candidate.choose(fleet, Candidate.idOf(feed)).stream())
        .distinct()
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1, 1", "40, 1, 2, 1", "40, 2, 2, 2", "1000, 3, 3, 3", "1000, 6, 3, 3"})
  void aFeedHasAFewStandInsInAsManyZonesAsItCan(int servers, int zones, int count, int inZones) {
    for (Topic feed : FEEDS) {
      List<Candidate> chosen =
          Candidate.choose(fleet(servers, zones, any -> ""), Candidate.idOf(feed));

      assertThat(chosen).hasSize(count);
      assertThat(chosen.stream().map(Candidate::zone).distinct()).hasSize(inZones);
    }
  }

  @Test
  void feedsAreSpreadOverTheFleetUnlessTheyShareADatabase() {
    assertThat(standInsOfAllFeeds(fleet(400, 3, any -> ""))).hasSizeGreaterThan(50);
    assertThat(standInsOfAllFeeds(fleet(400, 3, any -> "jdbc:postgresql://db/shop"))).hasSize(3);
  }

  @Test
  void aServerThatReadsOtherDataIsNotChosen() {
    int other = Candidate.idOf(Topic.of("b0", "other data"));

    assertThat(Candidate.choose(fleet(9, 3, any -> ""), other)).isEmpty();
  }

  @Test
  void offersSurviveTheWireAndFuzzing() {
    Candidate sent = fleet(1, 1, any -> "").get(0);
    byte[] bytes = Fuzz.bytes(sent::write);

    assertThat(Candidate.read(sent.name(), Unpooled.wrappedBuffer(bytes), sent.offers()))
        .isEqualTo(sent);
    Fuzz.parser(List.of(bytes), in -> Candidate.read("s", in, new long[0]));
  }
}
