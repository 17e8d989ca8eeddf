package io.tailblame.sources.redis;

import io.tailblame.sources.support.Refusal;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code INFO} says of the commands that Redis has run.
 *
 * @param commands how many in all, before this one
 * @param silentWrites the count of each that can change what a key reads as, with no invalidation
 * @param wasReset whether {@code CONFIG RESETSTAT} has ever taken the counts back to zero
 */
record Statistics(long commands, Map<String, String> silentWrites, boolean wasReset) {
  /** {@code BITFIELD} makes or lengthens its string even if every operation then overflows. */
  private static final Pattern SILENT_WRITES =
      Pattern.compile(
          "cmdstat_(swapdb|replicaof|slaveof|failover|debug|pfdebug|bitfield"
              + "|acl\\|(?:setuser|deluser|load)):calls=([1-9]\\d*)");

  private static final Pattern COMMANDS = Pattern.compile("total_commands_processed:(\\d{1,16})");
  private static final Pattern RESET = Pattern.compile("cmdstat_config\\|resetstat:calls=[1-9]");

  /** Takes the reply to {@code INFO stats commandstats}. */
  static Statistics in(String info) throws Refusal {
    Matcher total = COMMANDS.matcher(info);
    if (!total.find() || !info.contains("cmdstat_")) {
      throw new Refusal("this Redis does not count its commands, so a SWAPDB would go unseen");
    }
    Map<String, String> silent = new TreeMap<>();
    SILENT_WRITES.matcher(info).results().forEach(line -> silent.put(line.group(1), line.group(2)));
    return new Statistics(Long.parseLong(total.group(1)), silent, RESET.matcher(info).find());
  }

  /** Returns whether the counts have been reset since the earlier ones. */
  boolean resetSince(Statistics earlier) {
    return commands <= earlier.commands || wasReset != earlier.wasReset;
  }

  /** Returns the name of a silent write that has run since the earlier counts, or null. */
  @Nullable String silentWriteSince(Statistics earlier) {
    return Stream.concat(silentWrites.keySet().stream(), earlier.silentWrites.keySet().stream())
        .filter(name -> !Objects.equals(silentWrites.get(name), earlier.silentWrites.get(name)))
        .findFirst()
        .orElse(null);
  }
}
