package io.tailblame.sources.templates;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a standard marks its failures.
 *
 * @param misfit holds for a response that is not in the standard's form, as a gateway's is not
 * @param payload the member of a response that holds what was asked for, if the standard names one
 */
record Standard(
    Condition failedReply,
    Condition failedItem,
    Condition absent,
    Condition misfit,
    @Nullable String payload) {
  static final String GRAPHQL = "graphql";

  /** Takes the paths of the members that are each a {@code google.rpc.Status}. */
  static Standard named(@Nullable String name, List<String> statuses) {
    if (name == null) {
      return of("never", "never", "never", "never", null);
    }
    return switch (name) {
      case GRAPHQL -> of("errors", "never", "never", "data = null", "data");
      case "json-rpc" -> of("error", "error", "never", "id = null", "result");
      case "google-rpc" ->
          of(
              "error or " + codeIs("1-4, 6-16", statuses),
              "error or " + codeIs("1-16", statuses),
              "error.code = 5, 404 or " + codeIs("5", statuses),
              "never",
              null);
      default ->
          throw new IllegalArgumentException(
              "the standard must be graphql, json-rpc or google-rpc");
    };
  }

  /** Returns the text of a condition that holds if any of these statuses has one of the codes. */
  static String codeIs(String codes, List<String> statuses) {
    return statuses.stream().map(path -> path + ".code = " + codes).collect(joining(" or "));
  }

  private static Standard of(
      String failedReply,
      String failedItem,
      String absent,
      String misfit,
      @Nullable String payload) {
    return new Standard(
        new Condition(failedReply),
        new Condition(failedItem),
        new Condition(absent),
        new Condition(misfit),
        payload);
  }
}
