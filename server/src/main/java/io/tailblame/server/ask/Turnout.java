package io.tailblame.server.ask;

import static java.util.stream.Collectors.joining;

import io.tailblame.cluster.ask.Answers;
import io.tailblame.server.status.Text;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which servers a finding rests on.
 *
 * @param missing the other servers, each with the reason
 */
public record Turnout(int answered, Map<String, Answers.Silence> missing) {
  private static final int NAMES_SHOWN = 8;

  static Turnout of(Answers<?> answers) {
    return new Turnout(answers.given().size(), answers.missing());
  }

  /** Joins what two controllers found, which may have asked the same servers. */
  Turnout and(Turnout other) {
    Map<String, Answers.Silence> either = new TreeMap<>(other.missing);
    either.putAll(missing);
    return new Turnout(Math.max(answered, other.answered), either);
  }

  /** Adds a line such as "2 of 3 servers answered.", and lines that name the others. */
  Text addTo(Text text, String didWhat) {
    text.line("%d of %d servers %s.".formatted(answered, answered + missing.size(), didWhat));
    for (Answers.Silence why : Answers.Silence.values()) {
      List<String> servers =
          missing.keySet().stream().filter(it -> missing.get(it) == why).toList();
      if (!servers.isEmpty()) {
        text.line("No word from " + some(servers) + ": " + reason(why) + ".");
      }
    }
    return text;
  }

  private static String reason(Answers.Silence why) {
    return switch (why) {
      case OLDER_RELEASE -> "an older release cannot answer";
      case NO_LINK -> "no link to this controller";
      case TIMED_OUT -> "no answer in 3 s";
      case AWAY_WITH_NO_PEERS ->
          "stopped within the hour, and with no --peer-listen only a controller can tell it on its return";
      case NOT_ASKED -> "not asked, since this controller has yet to learn the fleet's servers";
      case REFUSED -> "running, but with another fleet's name or another secret";
    };
  }

  /** Lists the first few names, and counts the rest. */
  static String some(List<String> names) {
    String first = names.stream().limit(NAMES_SHOWN).map(KeyName::harmless).collect(joining(", "));
    return names.size() > NAMES_SHOWN
        ? first + " and " + (names.size() - NAMES_SHOWN) + " more"
        : first;
  }
}
