package io.tailblame.sources.templates;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.plugin.Setting;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What marks a service's successes, failed items and absent keys, as its standard and its user say.
 * A few common marks also make a reply doubtful. Immutable.
 *
 * <p>What is declared adds to the standard, and takes nothing from it. A mark of failure wins over
 * a mark of absence, unless that mark says which failure it is, as {@code error.code = 404} does
 * for {@code error}.
 */
public final class ReplyRules {
  public static final String STANDARD = "standard";
  public static final String SUCCESS = "success";
  public static final String FAILED = "failed";
  public static final String ABSENT = "absent";

  /** The marks of GraphQL, JSON-RPC, JSON:API, JSend, RFC 9457 and {@code google.rpc.Status}. */
  private static final String COMMON = "error or errors or success = false, 0 or ok = false, 0";

  private static final String DOUBTFUL_ITEM =
      COMMON + " or status = 400-599, error, fail or code = 400-599 or ";

  /** Beside a batch's items, a code for "not found" may only say that there are none. */
  private static final String DOUBTFUL_ENVELOPE =
      COMMON
          + " or timed_out or degraded or status = 400-403, 405-599, %1$s or state = %1$s"
              .formatted("error, fail, failed, failure, partial, degraded")
          + " or code = -1, 2-4, 6-16, 400-403, 405-599 or ";

  private static final Condition NEVER = new Condition("never");

  static final Condition MORE_PAGES =
      new Condition(
          "next or next_page_token or nextPageToken or has_more or hasMore or hasNextPage"
              + " or has_next or hasNext or /@odata.nextLink");

  /** Some services send one of these on the last page too, to resume from. */
  static final Condition CURSOR =
      new Condition(
          "next_cursor or nextCursor or next_token or nextToken or NextToken or next_page"
              + " or nextPage or nextLink");

  static final Condition LAST_PAGE =
      new Condition(
          "has_more = false or hasMore = false or hasNextPage = false or has_next = false"
              + " or hasNext = false");

  /** Ends {@code absent} to say that the service leaves out the keys that do not exist. */
  private static final Pattern OMITTED = Pattern.compile("(?i)(^|\\s+or\\s+)omitted$");

  /**
   * The paths of the members that are each a {@code google.rpc.Status}.
   *
   * @param own those that are the outcome of the very item or reply that has them
   * @param all also those that may be its data, and so are only common marks
   */
  private record Statuses(List<String> own, List<String> all) {
    static final Statuses USUAL = new Statuses(List.of("status"), List.of("status"));
  }

  public static final ReplyRules NONE = new ReplyRules(new TreeMap<>(), Statuses.USUAL);

  private final NavigableMap<String, String> written;
  private final Statuses statuses;
  private final Standard standard;
  private final @Nullable Condition success;
  private final Condition failedItem;
  private final Condition absent;
  private final boolean omitsAbsentKeys;
  private final boolean marksAbsentKeys;
  private final boolean marksAreData;
  private final Condition doubtfulItem;

  /** The common marks, but for the members that {@code success} tests. */
  private final Condition doubtfulWhole;

  private final Condition doubtfulEnvelope;

  private ReplyRules(NavigableMap<String, String> written, Statuses statuses) {
    this.written = written;
    this.statuses = statuses;
    standard = Standard.named(written.get(STANDARD), statuses.own());
    success = declared(SUCCESS);
    failedItem = standard.failedItem().or(requireNonNullElse(declared(FAILED), NEVER));
    absent = standard.absent().or(requireNonNullElse(declared(ABSENT), NEVER));
    omitsAbsentKeys = OMITTED.matcher(written.getOrDefault(ABSENT, "")).find();
    marksAbsentKeys = declared(ABSENT) != null;
    marksAreData = "never".equalsIgnoreCase(written.get(FAILED));
    List<List<String>> tested = pathsOf(success).toList();
    doubtfulItem = new Condition(DOUBTFUL_ITEM + Standard.codeIs("1-16", statuses.all()));
    doubtfulWhole = doubtfulItem.without(tested);
    doubtfulEnvelope =
        new Condition(DOUBTFUL_ENVELOPE + Standard.codeIs("1-4, 6-16", statuses.all()))
            .without(tested);
  }

  private @Nullable Condition declared(String field) {
    String text = written.get(field);
    if (text == null) {
      return null;
    }
    Matcher omitted = OMITTED.matcher(text);
    if (!field.equals(ABSENT) || !omitted.find()) {
      return new Condition(text);
    }
    return omitted.start() == 0 ? null : new Condition(text.substring(0, omitted.start()));
  }

  /** Returns these rules with one more field, such as {@link #SUCCESS}. */
  public ReplyRules with(String field, String text) {
    NavigableMap<String, String> more = new TreeMap<>(written);
    more.put(field, text.strip());
    return new ReplyRules(more, statuses);
  }

  /** Returns these rules for a schema that has more {@link Statuses}. */
  public ReplyRules withStatusesAt(List<String> own, List<String> others) {
    List<String> outcomes = Stream.concat(statuses.own.stream(), own.stream()).toList();
    return new ReplyRules(
        written,
        new Statuses(outcomes, Stream.concat(outcomes.stream(), others.stream()).toList()));
  }

  /** Returns whether the service is declared to follow a standard. */
  public boolean hasStandard() {
    return written.containsKey(STANDARD);
  }

  /** Returns these rules with those of a fleet file's source. */
  public ReplyRules with(Setting source) {
    ReplyRules rules = this;
    for (String field : List.of(STANDARD, SUCCESS, FAILED, ABSENT)) {
      ReplyRules before = rules;
      rules =
          source.find(field).map(it -> it.parse(text -> before.with(field, text))).orElse(rules);
    }
    return rules;
  }

  public boolean isEmpty() {
    return written.isEmpty();
  }

  /** Returns whether a key with no item is declared not to exist. */
  public boolean omitsAbsentKeys() {
    return omitsAbsentKeys;
  }

  /** Returns whether the user gave a condition that each "not found" must meet. */
  public boolean marksAbsentKeys() {
    return marksAbsentKeys;
  }

  /** Returns whether the user gave a condition for success. */
  public boolean marksSuccess() {
    return success != null;
  }

  /** Returns whether the user has declared that the common marks are data. */
  public boolean marksAreData() {
    return marksAreData;
  }

  /** Returns whether that is all that the user has declared. */
  public boolean trustsEveryValue() {
    return marksAreData && written.size() == 1;
  }

  /** Returns whether the items at this path are each the response to a call of its own. */
  public boolean areResponses(List<String> items) {
    return standard.payload() != null && !items.contains(standard.payload());
  }

  /** Returns whether a key may be "not found" for want of an item at this path. */
  public boolean mayLeaveKeysOut(List<String> items) {
    return omitsAbsentKeys || (!areResponses(items) && (!marksAbsentKeys || isGraphql()));
  }

  private boolean isGraphql() {
    return Standard.GRAPHQL.equals(written.get(STANDARD));
  }

  /** Gives each path that the user wrote, and whether it starts at the reply's top. */
  public void forEachDeclaredPath(BiConsumer<List<String>, Boolean> action) {
    for (String field : List.of(SUCCESS, FAILED, ABSENT)) {
      pathsOf(declared(field)).forEach(path -> action.accept(path, field.equals(SUCCESS)));
    }
  }

  /** Returns a maker of places for what an item, or one key's whole reply, is judged by. */
  public Supplier<Members> forItems(Collection<List<String>> keyFields) {
    Set<List<String>> named =
        withParents(
            Stream.concat(
                keyFields.stream(),
                pathsOf(
                    success,
                    standard.failedReply(),
                    failedItem,
                    absent,
                    standard.misfit(),
                    doubtfulItem)));
    return newMembers(named, 0);
  }

  /** Does the same for the members around items that are this deep in the reply. */
  public Supplier<Members> forEnvelopes(int depth) {
    Set<List<String>> named =
        withParents(pathsOf(success, standard.failedReply(), doubtfulEnvelope, MORE_PAGES, CURSOR));
    return newMembers(named, depth + 2);
  }

  private Supplier<Members> newMembers(Set<List<String>> named, int depth) {
    Set<List<String>> own = withParents(pathsOf(success, declared(FAILED), declared(ABSENT)));
    return () -> new Members(named, own, depth);
  }

  private static Stream<List<String>> pathsOf(@Nullable Condition... conditions) {
    return Stream.of(conditions).flatMap(it -> it == null ? Stream.empty() : it.paths().stream());
  }

  private static Set<List<String>> withParents(Stream<List<String>> paths) {
    Set<List<String>> all = new HashSet<>();
    paths.forEach(
        path -> {
          for (int length = 1; length <= path.size(); length++) {
            all.add(List.copyOf(path.subList(0, length)));
          }
        });
    return all;
  }

  /** Judges one item of a batch. */
  public Verdict ofItem(Members item) {
    return judge(item, absent.metBy(item), NEVER, doubtfulItem);
  }

  /** Judges an item that is {@linkplain #areResponses a response}. */
  public Verdict ofResponse(Members item) {
    List<List<String>> absences = absent.metBy(item);
    return standard.failedReply().without(absences).holds(item)
        ? Verdict.FAILED
        : judge(item, absences, isGraphql() ? standard.misfit() : NEVER, doubtfulItem);
  }

  /** Judges a reply that is all one key's value. */
  public Verdict ofWhole(Members reply) {
    List<List<String>> absences = absent.metBy(reply);
    boolean fails =
        standard.failedReply().without(absences).holds(reply)
            || (success != null && !success.holds(reply) && !success.covers(absences));
    return fails ? Verdict.FAILED : judge(reply, absences, standard.misfit(), doubtfulWhole);
  }

  /** Judges a further line of such a reply. A line is judged only by the members that it has. */
  public Verdict ofFurtherLine(Members line) {
    if (deniesSuccess(line) || standard.failedReply().isMetBy(line) || failedItem.isMetBy(line)) {
      return Verdict.FAILED;
    }
    return !marksAreData && doubtfulWhole.isMetBy(line) ? Verdict.DOUBTFUL : Verdict.GOOD;
  }

  /** Judges the body of a 404. That is an error's body, so the mark of absence may say which. */
  public Verdict ofNotFound(Members reply) {
    return isAnySet(reply, absent.metBy(reply)) ? Verdict.ABSENT : ofWhole(reply);
  }

  private static boolean isAnySet(Members members, List<List<String>> paths) {
    return paths.stream().map(members::at).anyMatch(it -> it != null && it.isSet());
  }

  /** Takes the paths of the members that meet the mark of absence. */
  private Verdict judge(
      Members item, List<List<String>> absences, Condition misfit, Condition common) {
    if (failedItem.without(absences).holds(item)) {
      return Verdict.FAILED;
    }
    // An error has nulls and falses too, so only a member that is set outweighs a common mark.
    if (isAnySet(item, absences)) {
      return Verdict.ABSENT;
    }
    if (misfit.holds(item)) {
      return Verdict.FAILED;
    }
    boolean isMarked = !marksAreData && common.without(absences).holds(item);
    if (absent.holds(item)) {
      return isMarked ? Verdict.FAILED : Verdict.ABSENT;
    }
    return isMarked ? Verdict.DOUBTFUL : Verdict.GOOD;
  }

  boolean lacksSuccess(Members reply) {
    return success != null && !success.holds(reply);
  }

  /** Returns whether one line has a member that {@code success} tests, and fails that test. */
  boolean deniesSuccess(Members line) {
    return lacksSuccess(line) && pathsOf(success).anyMatch(path -> line.wasSent(path));
  }

  /** Returns whether a member at a reply's top is left to the standard and the common marks. */
  boolean isMark(String name) {
    return isGraphql() || pathsOf(success).noneMatch(path -> path.get(0).equals(name));
  }

  /** Takes the members around items that are this deep in the reply. */
  boolean failsEnvelope(Members envelope, int depth) {
    return standard.failedReply().holdsWithin(envelope, depth);
  }

  /** Does the same for the common marks. */
  boolean marksEnvelope(Members envelope, int depth) {
    return doubtfulEnvelope.holdsWithin(envelope, depth + 1)
        || envelope.byPath.entrySet().stream()
            .anyMatch(it -> it.getValue().isSet() && isNamedForFailures(it.getKey()));
  }

  private static boolean isNamedForFailures(List<String> path) {
    return path.get(path.size() - 1).startsWith("failed");
  }

  /** Returns its part of a dataset, which is empty if nothing is declared. */
  @Override
  public String toString() {
    return isEmpty() ? "" : " " + written;
  }
}
