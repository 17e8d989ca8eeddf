package io.tailblame.sources.templates;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Some members of a JSON object or a Protobuf message, by the path to each. Both formats are read
 * into this, so they are judged alike. For one thread at a time.
 */
public final class Members {
  private static final int MAX_UNNAMED = 1024;
  private static final Pattern ZERO = Pattern.compile("-?0(\\.0+)?");
  private static final Pattern FAILED = Pattern.compile("(?i)\\bfailed\\b");

  /**
   * One member that is not null.
   *
   * @param text is null for an object, a message or a list
   * @param isSet whether it holds more than nulls, falses, zeroes and empty strings
   * @param isTwice whether its name came twice
   * @param isSent false for a default that a schema gives to a member which could have been null
   */
  public record Member(@Nullable String text, boolean isSet, boolean isTwice, boolean isSent) {}

  final Map<List<String>, Member> byPath = new HashMap<>();

  /** What the lists that are named for {@link MissingKeys} hold. */
  final Set<String> listedAsMissing = new HashSet<>();

  /** The lists that hold the word "failed". */
  private final Set<List<String>> listsOfFailures = new HashSet<>();

  private final Set<List<String>> named;
  private final Set<List<String>> declared;
  private final int depth;

  /** Collects the named paths, and also the members of objects down to a depth. */
  Members(Set<List<String>> named, Set<List<String>> declared, int depth) {
    this.named = named;
    this.declared = declared;
    this.depth = depth;
  }

  public static List<String> inside(List<String> path, String name) {
    List<String> inner = new ArrayList<>(path.size() + 1);
    inner.addAll(path);
    inner.add(name);
    return inner;
  }

  /** Returns whether a rule names this path, or one that leads through it. */
  public boolean isNamed(List<String> path) {
    return named.contains(path);
  }

  /** Does the same for the user's own conditions. */
  public boolean isDeclared(List<String> path) {
    return declared.contains(path);
  }

  /** Returns whether to read this member of an object. */
  public boolean wants(List<String> path) {
    return isNamed(path) || (path.size() <= depth && byPath.size() < MAX_UNNAMED);
  }

  /** Notes a string, number or boolean, and returns whether it is set. */
  public boolean putScalar(List<String> path, String text) {
    return put(path, text, isSet(text));
  }

  /** Notes any member, and returns {@code isSet}. */
  public boolean put(List<String> path, @Nullable String text, boolean isSet) {
    byPath.put(path, new Member(text, isSet, byPath.containsKey(path), /* isSent= */ true));
    return isSet;
  }

  /** Notes the default of a scalar that was not sent. */
  public void putDefault(List<String> path, String text, boolean isSet) {
    byPath.put(path, new Member(text, isSet, /* isTwice= */ false, /* isSent= */ false));
  }

  /** Returns where to put each scalar that is set within a list, or null if none is wanted. */
  public @Nullable Consumer<String> listAt(List<String> path) {
    if (depth == 0 || path.isEmpty()) {
      return null;
    }
    boolean isOfMissingKeys = MissingKeys.isName(path.get(path.size() - 1));
    return text -> {
      if (isOfMissingKeys && listedAsMissing.size() < ItemMatcher.MAX_ITEMS) {
        listedAsMissing.add(text);
      }
      if (FAILED.matcher(text).find()) {
        listsOfFailures.add(path);
      }
    };
  }

  /** Returns whether a string, or any string in a list, has the word "failed". */
  boolean saysFailed(List<String> path, @Nullable String text) {
    return text == null ? listsOfFailures.contains(path) : FAILED.matcher(text).find();
  }

  public static boolean isSet(String text) {
    return !text.isEmpty()
        && !text.equals("false")
        && !(text.endsWith("0") && ZERO.matcher(text).matches());
  }

  public @Nullable Member at(List<String> path) {
    return byPath.get(path);
  }

  boolean wasSent(List<String> path) {
    Member member = byPath.get(path);
    return member != null && member.isSent();
  }

  /** Takes another line's members. They replace those of earlier lines. */
  void addAll(Members line) {
    line.byPath.forEach(
        (path, member) -> {
          if (wants(path)) {
            byPath.put(path, member);
          }
        });
    if (listedAsMissing.size() < ItemMatcher.MAX_ITEMS) {
      listedAsMissing.addAll(line.listedAsMissing);
    }
    line.listsOfFailures.stream().filter(byPath::containsKey).forEach(listsOfFailures::add);
  }

  /** Forgets a member, and those within it. */
  void remove(String name) {
    byPath.keySet().removeIf(path -> !path.isEmpty() && path.get(0).equals(name));
  }
}
