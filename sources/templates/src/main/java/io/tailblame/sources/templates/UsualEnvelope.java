package io.tailblame.sources.templates;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.sources.templates.Members.Member;
import io.tailblame.time.Clock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the members around the items were in replies that lacked no key. It shows which members of
 * another reply are odd, whatever their words. Only a member that says "failed" is never learned,
 * since a source may start during a fault. Any thread may call it.
 */
final class UsualEnvelope {
  private static final int MAX_MEMBERS = 1024;

  /** A longer text is known by its start and its hash. */
  private static final int MAX_CHARS = 64;

  /** A member that is not as usual, by its path and what it holds. */
  record Oddity(String path, String content) {
    static final Oddity NO_LIST = new Oddity("", "no list");
  }

  private final Map<String, MemberHistory> histories = new HashMap<>();

  /** What the keys of the first full reply shared, or null before that reply. */
  private @Nullable Object firstShared;

  /** Notes a reply that had a value for every key, and the parts that those keys share. */
  synchronized void learn(KeyList asked, Object shared, Members envelope) {
    Map<String, String> now = contentsOf(asked, envelope, /* withFailures= */ false);
    boolean isFirst = firstShared == null;
    Object first = requireNonNullElse(firstShared, shared);
    firstShared = first;
    now.forEach(
        (path, content) -> {
          if (histories.size() < MAX_MEMBERS) {
            histories.computeIfAbsent(
                path, name -> new MemberHistory(name, isFirst ? content : MemberHistory.UNSET));
          }
        });
    long nowNanos = Clock.SYSTEM.nanos();
    histories.forEach(
        (path, history) ->
            history.note(
                now.getOrDefault(path, MemberHistory.UNSET), shared.equals(first), nowNanos));
  }

  synchronized boolean isKnown() {
    return firstShared != null;
  }

  /** Returns the members that differ from what full replies usually have. */
  synchronized Set<Oddity> odditiesOf(KeyList asked, Members envelope) {
    Map<String, String> now = contentsOf(asked, envelope, /* withFailures= */ true);
    histories.keySet().forEach(path -> now.putIfAbsent(path, MemberHistory.UNSET));
    Set<Oddity> odd = new HashSet<>();
    now.forEach((path, content) -> odd.add(new Oddity(path, content)));
    odd.removeIf(each -> !isOdd(each));
    return odd;
  }

  /** Returns whether a member is odd by all that has been learned so far. */
  synchronized boolean isOdd(Oddity member) {
    MemberHistory history = histories.get(member.path);
    return history == null || history.isOdd(member.content);
  }

  boolean speaksOfTrouble(Oddity member) {
    return MemberHistory.speaksOfTrouble(member.path, member.content);
  }

  private static String shortened(String text) {
    return text.length() > MAX_CHARS ? text.substring(0, MAX_CHARS) + text.hashCode() : text;
  }

  /**
   * An object stands for nothing but its members, so only those count. A member that says "failed"
   * can count twice, once under a path that no full reply teaches.
   */
  private static Map<String, String> contentsOf(
      KeyList asked, Members envelope, boolean withFailures) {
    Set<List<String>> parents = new HashSet<>();
    envelope.byPath.keySet().forEach(path -> parents.add(path.subList(0, path.size() - 1)));
    MissingKeys missing = new MissingKeys(asked);
    Map<String, String> contents = new HashMap<>();
    for (Map.Entry<List<String>, Member> each : envelope.byPath.entrySet()) {
      List<String> path = each.getKey();
      String text = each.getValue().text();
      if ((each.getValue().isSet() || MemberHistory.deniesGoodNews(path, text))
          && !parents.contains(path)
          && !missing.explain(envelope, path, text)) {
        String name = shortened(String.join(".", path));
        String content = text == null ? "a list" : shortened(text);
        contents.put(name, content);
        if (withFailures && envelope.saysFailed(path, text)) {
          contents.put(name + " says failed", content);
        }
      }
    }
    return contents;
  }
}
