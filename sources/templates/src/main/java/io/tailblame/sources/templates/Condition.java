package io.tailblame.sources.templates;

import com.fasterxml.jackson.core.JsonPointer;
import io.tailblame.sources.templates.Members.Member;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A test of a reply's members, such as {@code error or status = 400-599}. Immutable. */
public final class Condition {
  private static final String VALUE = "\"[^\"]*\"|'[^']*'|[^\\s,\"'=<>]++";
  private static final Pattern VALUES = Pattern.compile(VALUE);
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})-(\\d{1,18})");
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,20}(\\.\\d{1,20})?([eE][-+]?\\d{1,3})?");
  private static final Pattern TEST =
      Pattern.compile(
          "(?i)(?<no>no\\s+)?(?<path>[^\\s=!<>,\"']++)"
              + "(\\s*(?<sign>!=|==?)\\s*(?<values>(%1$s)(\\s*,\\s*(%1$s))*+))?".formatted(VALUE)
              + "(\\s+or\\s+(?!$)|$)");

  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"|'[^']*'");
  private static final Pattern LITERAL = Pattern.compile("(?i)true|false|null");

  /** Such a sign is pasted from a document or another language, and would match nothing. */
  private static final Pattern STRAY_SIGN =
      Pattern.compile("[^\\p{L}\\p{M}\\p{N}\\p{ASCII}]|[`*|&;(){}\\[\\]\\\\]");

  private static final Pattern LIKE_A_RANGE =
      Pattern.compile("(?i)-?\\d+(-|\\.\\.+|:)-?\\d+|\\d+x+|\\d+[-+]");

  private record Test(List<String> path, Predicate<@Nullable Member> passes) {}

  private final List<Test> tests = new ArrayList<>();

  /** Takes tests with {@code or} between them, or {@code always} or {@code never}. */
  Condition(String written) {
    String text = written.strip();
    if (text.equalsIgnoreCase("always") || text.equalsIgnoreCase("never")) {
      tests.add(new Test(List.of(), member -> text.equalsIgnoreCase("always")));
      return;
    }
    requirePlain(QUOTED.matcher(text).replaceAll(""));
    Matcher test = TEST.matcher(text);
    do {
      if (!test.lookingAt() || LITERAL.matcher(test.group()).matches()) {
        throw new IllegalArgumentException(
            "write a condition as in \"error\", \"no errors\", \"found = false\", \"status != OK,"
                + " EMPTY\" or \"error or code = 400-599\"");
      }
      tests.add(read(test));
      test.region(test.end(), text.length());
    } while (test.regionStart() < text.length());
  }

  private Condition(List<Test> tests) {
    this.tests.addAll(tests);
  }

  private static void requirePlain(String unquoted) {
    Matcher stray = STRAY_SIGN.matcher(unquoted);
    if (stray.find()) {
      throw new IllegalArgumentException(
          ("a condition cannot have the sign U+%04X (%s) outside quotes; type plain spaces, hyphens"
                  + " and straight quotes, as in \"status = 500-599, 'NOT READY'\"")
              .formatted(
                  stray.group().codePointAt(0), Character.getName(stray.group().codePointAt(0))));
    }
  }

  /** Reads names joined by dots, or a JSON Pointer (RFC 6901). */
  public static List<String> path(String text) {
    List<String> names = new ArrayList<>();
    if (text.startsWith("/")) {
      for (JsonPointer rest = JsonPointer.compile(text); !rest.matches(); rest = rest.tail()) {
        names.add(rest.getMatchingProperty());
      }
      return names;
    }
    for (String name : text.split("\\.", -1)) {
      if (name.isEmpty() || name.equals("$") || name.contains("[")) {
        throw new IllegalArgumentException(
            "write members' names with dots between, as in data.prices");
      }
      names.add(name);
    }
    return names;
  }

  private static Test read(Matcher test) {
    Predicate<@Nullable Member> passes = member -> member != null && member.isSet();
    if (test.group("values") != null) {
      var values =
          VALUES.matcher(test.group("values")).results().map(it -> equalTo(it.group())).toList();
      passes = member -> values.stream().anyMatch(value -> value.test(member));
    }
    boolean negated = (test.group("no") != null) != "!=".equals(test.group("sign"));
    return new Test(path(test.group("path")), negated ? passes.negate() : passes);
  }

  private static Predicate<@Nullable Member> equalTo(String value) {
    if (value.equalsIgnoreCase("null")) {
      return member -> member == null || !member.isSent();
    }
    Matcher range = RANGE.matcher(value);
    Predicate<String> fits;
    if (range.matches() && Long.parseLong(range.group(1)) <= Long.parseLong(range.group(2))) {
      fits = between(range.group(1), range.group(2));
    } else if (NUMBER.matcher(value).matches()) {
      fits = between(value, value);
    } else if (LIKE_A_RANGE.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "write a range from its least number to its greatest, as in 500-599, and list negative"
              + " numbers one by one; to match such a text, put it in quotes");
    } else {
      boolean quoted = value.startsWith("\"") || value.startsWith("'");
      fits = (quoted ? value.substring(1, value.length() - 1) : value)::equalsIgnoreCase;
    }
    return member -> member != null && member.text() != null && fits.test(member.text());
  }

  private static Predicate<String> between(String least, String most) {
    BigDecimal low = new BigDecimal(least);
    BigDecimal high = new BigDecimal(most);
    return text ->
        NUMBER.matcher(text).matches()
            && new BigDecimal(text).compareTo(low) >= 0
            && new BigDecimal(text).compareTo(high) <= 0;
  }

  List<List<String>> paths() {
    return tests.stream().map(Test::path).filter(path -> !path.isEmpty()).toList();
  }

  /** Returns the paths of the members that are there, and pass a test. */
  List<List<String>> metBy(Members members) {
    return tests.stream()
        .filter(test -> members.wasSent(test.path) && test.passes.test(members.at(test.path)))
        .map(Test::path)
        .toList();
  }

  /** Returns whether a member that is there passes a test. */
  boolean isMetBy(Members members) {
    return !metBy(members).isEmpty();
  }

  Condition or(Condition other) {
    return new Condition(Stream.concat(tests.stream(), other.tests.stream()).toList());
  }

  /** Returns whether it tests one of these members, or a member that holds one. */
  boolean covers(Collection<List<String>> paths) {
    return without(paths).tests.size() < tests.size();
  }

  /** Returns it without the tests that {@linkplain #covers cover} these members. */
  Condition without(Collection<List<String>> paths) {
    return paths.isEmpty()
        ? this
        : new Condition(
            tests.stream()
                .filter(test -> paths.stream().noneMatch(path -> leadsInto(test.path, path)))
                .toList());
  }

  private static boolean leadsInto(List<String> start, List<String> path) {
    return !start.isEmpty()
        && start.size() <= path.size()
        && path.subList(0, start.size()).equals(start);
  }

  boolean holds(Members members) {
    for (Test test : tests) {
      if (test.passes.test(members.at(test.path))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a member passes a test whose path starts at most this deep. */
  boolean holdsWithin(Members members, int depth) {
    for (var member : members.byPath.entrySet()) {
      List<String> path = member.getKey();
      for (Test test : tests) {
        int from = path.size() - test.path.size();
        if (from >= 0
            && from <= depth
            && path.subList(from, path.size()).equals(test.path)
            && test.passes.test(member.getValue())) {
          return true;
        }
      }
    }
    return false;
  }
}
