package io.tailblame.sources.templates;

import io.tailblame.sources.templates.Members.Member;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The members around a batch's items. A reply of several lines has a part on each line, and is only
 * as good as its worst part. For one thread at a time.
 */
public final class Envelope {
  private static final String ERRORS = "errors";

  /** A status that is a number is judged by the common marks. */
  private static final Pattern PLAIN_STATUS =
      Pattern.compile("(?i)(.*_)?(ok|success\\w*|not_?found|true|\\d+)");

  /** Those of all the parts. */
  final Members members;

  private final ReplyRules rules;
  private final int depth;
  private boolean hasFailedPart;
  private boolean hasCommonMark;

  /** Takes how many names lead to the items, and an empty place for members. */
  public Envelope(ReplyRules rules, int depth, Members empty) {
    this.rules = rules;
    this.depth = depth;
    this.members = empty;
  }

  /** Returns whether a part has {@code errors}, whose paths may lead into items. */
  public boolean hasErrorsToPlace(Members part) {
    Member errors = part.at(List.of(ERRORS));
    return errors != null && errors.isSet() && rules.isMark(ERRORS);
  }

  /** Takes a part, and whether each of its {@code errors} has been put down to an item. */
  public void add(Members part, boolean errorsArePlaced) {
    hasFailedPart |= rules.deniesSuccess(part);
    if (errorsArePlaced) {
      part.remove(ERRORS);
    }
    hasFailedPart |= rules.failsEnvelope(part, depth);
    hasCommonMark |= rules.marksEnvelope(part, depth);
    members.addAll(part);
  }

  Verdict verdict() {
    if (hasFailedPart || rules.lacksSuccess(members)) {
      return Verdict.FAILED;
    }
    return hasCommonMark && !rules.marksSuccess() ? Verdict.DOUBTFUL : Verdict.GOOD;
  }

  /** Returns whether {@code success} overrules a common mark, which leaves the items doubtful. */
  boolean hasExcusedMark() {
    return hasCommonMark && rules.marksSuccess() && !rules.marksAreData();
  }

  /** Returns whether only a reply with items could show that its status means success. */
  boolean hasUnknownStatus() {
    Member status = members.at(List.of("status"));
    return status != null
        && status.isSet()
        && status.text() != null
        && !PLAIN_STATUS.matcher(status.text()).matches();
  }

  boolean hasOpenCursor() {
    return ReplyRules.CURSOR.holdsWithin(members, depth)
        && !ReplyRules.LAST_PAGE.holdsWithin(members, depth);
  }

  boolean hasMorePages() {
    return ReplyRules.MORE_PAGES.holdsWithin(members, depth);
  }
}
