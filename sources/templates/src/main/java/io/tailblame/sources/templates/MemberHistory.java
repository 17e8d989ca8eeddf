package io.tailblame.sources.templates;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one member around the items has held in replies that lacked no key. For one thread at a
 * time.
 *
 * <p>A service with one shard down still gives full replies for the other shards' keys. So a change
 * that reads like an alarm, such as {@code "shards_down": 1}, is not taken for usual at once. It
 * must come and go as noise does, or outlast an ordinary fault.
 */
final class MemberHistory {
  /** The content of a member that is missing, null, false, zero or empty. */
  static final String UNSET = "";

  static final long ALARM_LASTS_NANOS = MINUTES.toNanos(10);

  /** A member is noise if it has changed this often in the last 64 replies. */
  private static final int NOISY_CHANGES = 5;

  private static final Pattern COUNT = Pattern.compile("\\d{1,3}");
  private static final Pattern WORDS = Pattern.compile("\\D+");

  /** Deploys and caches change other members all the time, and those must fail no key. */
  private static final Pattern TROUBLE =
      Pattern.compile(
          "(?i)down|fail|err|fault|exception|problem|issue|warn|unavail|reach|offline|lost|skip|drop"
              + "|missing|time_?d?_?out|degrad|partial|complete|truncat|health|status|state|success"
              + "|shard|partition|replica|nodes|backends|respond|(^|[^a-z])(ok|up)($|[^a-z])");

  /** Matches a member's name, a space and its content, if those can only say that all is well. */
  private static final Pattern GOOD_NEWS =
      Pattern.compile(
          "(?i)(.*\\.)?((status|state|health|result) (ok|up|success|healthy|complete|green)"
              + "|(ok|success|healthy|complete) true)");

  private final String name;
  private String usual;
  private boolean varies;
  private String last;
  private long lastSinceNanos;

  /** A bit for each of the last replies, which is set if the content changed. */
  private long changes;

  MemberHistory(String name, String usual) {
    this.name = name;
    this.usual = usual;
    this.last = usual;
  }

  /** Takes whether the keys have the first reply's shared parts, such as its locale. */
  void note(String content, boolean sharesParts, long nowNanos) {
    changes <<= 1;
    if (!content.equals(last)) {
      changes |= 1;
      last = content;
      lastSinceNanos = nowNanos;
    }
    if (content.equals(usual)) {
      return;
    }
    boolean isOver = content.equals(UNSET) && !usual.equals("true");
    // Good news in a new member may be rolled back, so replies that lack it stay usual too.
    boolean replacesWord = isGoodNews(content) && !usual.equals(UNSET);
    if (isOver || replacesWord || nowNanos - lastSinceNanos >= ALARM_LASTS_NANOS) {
      usual = content;
    } else if (!isGoodNews(content)) {
      varies |= !(speaksOfTrouble(name, content) && mayBeAlarm(content, sharesParts));
    }
  }

  private boolean isGoodNews(String content) {
    return GOOD_NEWS.matcher(name + " " + content).matches();
  }

  /** Such a {@code false} must differ from the member's absence, which may be usual. */
  static boolean deniesGoodNews(List<String> path, @Nullable String text) {
    return "false".equals(text) && GOOD_NEWS.matcher(String.join(".", path) + " true").matches();
  }

  static boolean speaksOfTrouble(String name, String content) {
    return TROUBLE.matcher(name + " " + content).find();
  }

  /** Ids, times and versions are no alarms. Nor are words that may follow from a locale. */
  private boolean mayBeAlarm(String content, boolean sharesParts) {
    if (COUNT.matcher(content).matches()) {
      return usual.equals(UNSET)
          || (COUNT.matcher(usual).matches()
              && Integer.parseInt(content) < Integer.parseInt(usual));
    }
    return content.equals("true")
        || content.equals("false")
        || content.equals(UNSET)
        || (sharesParts && (usual.equals(UNSET) || WORDS.matcher(content).matches()));
  }

  boolean isOdd(String content) {
    return !varies
        && !content.equals(usual)
        && Long.bitCount(changes) < NOISY_CHANGES
        && !isGoodNews(content);
  }
}
