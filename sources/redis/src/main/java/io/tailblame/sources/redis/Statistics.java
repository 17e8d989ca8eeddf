package io.tailblame.sources.redis;

import io.tailblame.sources.support.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What {@code INFO} says of Redis's clock, and of the commands that it has run.
 *
 * @param commands how many in all, before this one
 * @param mayHideKeys whether this version may leave out of its invalidations the keys that their
 *     reader may not read. Redis does from 8.10, and Valkey up to 9.2 does not.
 */
record Statistics(long timeMicros, long commands, Map<String, Count> counts, boolean mayHideKeys) {
  /** How often one command has run, and how long that took in all. */
  record Count(long calls, long micros) {}

  /**
   * These can change what a key reads as, with no invalidation. {@code BITFIELD} makes or lengthens
   * its string even if every operation then overflows.
   */
  private static final List<String> SILENT_WRITES =
      List.of("swapdb", "replicaof", "slaveof", "failover", "debug", "pfdebug", "bitfield");

  private static final List<String> ACL_EDITS = List.of("acl|setuser", "acl|deluser", "acl|load");
  private static final Pattern HIDES_NO_KEYS_IN_REDIS =
      Pattern.compile("\nredis_version:(7\\.|8\\.[0-8]\\.)");
  private static final Pattern HIDES_NO_KEYS_IN_VALKEY =
      Pattern.compile("\nvalkey_version:([78]\\.|9\\.[0-2]\\.)");

  private static final String RESET = "config|resetstat";
  private static final Count NONE = new Count(0, 0);
  private static final Pattern TIME = Pattern.compile("server_time_usec:(\\d{1,18})");
  private static final Pattern COMMANDS = Pattern.compile("total_commands_processed:(\\d{1,16})");
  private static final Pattern COUNT =
      Pattern.compile("cmdstat_([^:]+):calls=(\\d{1,18}),usec=(\\d{1,18})");

  /** Takes the reply to {@code INFO server stats commandstats}. */
  static Statistics in(String info) throws Refusal {
    Map<String, Count> counts = new HashMap<>();
    COUNT
        .matcher(info)
        .results()
        .forEach(line -> counts.put(line.group(1), new Count(number(line, 2), number(line, 3))));
    Matcher total = COMMANDS.matcher(info);
    if (!total.find() || counts.isEmpty()) {
      throw new Refusal("this Redis does not count its commands, so a SWAPDB would go unseen");
    }
    Matcher time = TIME.matcher(info);
    if (!time.find()) {
      throw new Refusal("this Redis does not tell its time; use version 7 or later");
    }
    return new Statistics(number(time, 1), number(total, 1), counts, !hidesNoKeys(info));
  }

  /** Valkey also gives a version of Redis, which is always 7.2. */
  private static boolean hidesNoKeys(String info) {
    return (info.contains("\nvalkey_version:") ? HIDES_NO_KEYS_IN_VALKEY : HIDES_NO_KEYS_IN_REDIS)
        .matcher(info)
        .find();
  }

  private static long number(MatchResult line, int group) {
    return Long.parseLong(line.group(group));
  }

  /** Returns whether {@code CONFIG RESETSTAT} has ever taken the counts back to zero. */
  boolean wasReset() {
    return calls(RESET) > 0;
  }

  /**
   * Returns whether the counts have been reset since the earlier ones. A second reset counts itself
   * as the first did, and the total soon grows back. But no command's count can fall otherwise, and
   * that of {@code INFO} has since gained the call that read the earlier ones.
   */
  boolean resetSince(Statistics earlier) {
    return commands <= earlier.commands
        || calls("info") <= earlier.calls("info")
        || (wasReset() && !count(RESET).equals(earlier.count(RESET)))
        || earlier.counts.keySet().stream().anyMatch(name -> calls(name) < earlier.calls(name));
  }

  /** Returns the name of a silent write that has run since the earlier counts, or null. */
  @Nullable String silentWriteSince(Statistics earlier) {
    return SILENT_WRITES.stream()
        .filter(name -> calls(name) != earlier.calls(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns how many commands have edited the ACL. */
  long aclEdits() {
    return ACL_EDITS.stream().mapToLong(this::calls).sum();
  }

  private long calls(String command) {
    return count(command).calls();
  }

  private Count count(String command) {
    return counts.getOrDefault(command, NONE);
  }
}
