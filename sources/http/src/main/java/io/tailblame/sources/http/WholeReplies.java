package io.tailblame.sources.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.Members;
import io.tailblame.sources.templates.ReplyRules;
import io.tailblame.sources.templates.Verdict;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Supplier;

/** Judges the replies that are each one key's value. Any thread may call it. */
final class WholeReplies {
  private final ReplyRules rules;
  private final Supplier<Members> newMembers;
  private volatile boolean servesJson;

  WholeReplies(ReplyRules rules) {
    this.rules = rules;
    this.newMembers = rules.forItems(List.of());
  }

  /** Returns whether a 404 counts only if its body has the declared mark. */
  boolean readsNotFound() {
    return rules.marksAbsentKeys();
  }

  /** Returns whether this is a web page from a service of JSON, as a maintenance page is. */
  boolean isStrayPage(HttpResponse response) {
    String type = String.valueOf(HttpUtil.getMimeType(response)).toLowerCase(Locale.ROOT);
    if (!servesJson && type.endsWith("json")) {
      servesJson = true;
    }
    return servesJson && type.equals("text/html");
  }

  /** Takes a body, and its content coding. */
  Verdict judge(byte[] body, String coding) throws Refusal {
    boolean isPlain = coding.equals(Codings.IDENTITY) || body.length == 0;
    return rules.isEmpty() && isPlain && !mayBeObject(body)
        ? Verdict.GOOD
        : read(body, coding, rules::ofWhole);
  }

  /** Returns whether the body of a 404 is the service's own word that the key does not exist. */
  boolean confirmsNotFound(byte[] body, String coding) throws Refusal {
    return read(body, coding, rules::ofNotFound) == Verdict.ABSENT;
  }

  /**
   * A reply may be several lines of JSON, and a service that fails part-way says so in the last.
   */
  private Verdict read(byte[] body, String coding, Function<Members, Verdict> judgeFirst)
      throws Refusal {
    Members first = newMembers.get();
    Verdict rest = Verdict.GOOD;
    boolean isFirstWhole = false;
    try (JsonParser in =
        coding.equals(Codings.IDENTITY)
            ? JsonMembers.parser(body, 0, body.length)
            : JsonMembers.parser(Codings.decoded(body, coding))) {
      if (in.nextToken() != null) {
        if (rules.isEmpty() && !in.hasToken(JsonToken.START_OBJECT)) {
          return Verdict.GOOD;
        }
        JsonMembers.read(in, List.of(), first);
      }
      isFirstWhole = true;
      while (in.nextToken() != null) {
        Members line = newMembers.get();
        JsonMembers.read(in, List.of(), line);
        rest = rest.orWorse(rules.ofFurtherLine(line));
      }
    } catch (IOException e) {
      if (!rules.isEmpty() && !rules.trustsEveryValue()) {
        throw new Refusal(
            "the reply is not JSON, plain or in gzip or deflate, so the source's conditions cannot be tested");
      }
      // Text that is no JSON is a value like any other, unless it follows JSON.
      boolean isOtherText =
          !isFirstWhole
              && (e instanceof JsonProcessingException || e instanceof CharConversionException);
      rest = isOtherText || rules.marksAreData() ? Verdict.GOOD : Verdict.DOUBTFUL;
    }
    Verdict verdict = judgeFirst.apply(first);
    return verdict == Verdict.ABSENT && rest != Verdict.GOOD
        ? Verdict.FAILED
        : verdict.orWorse(rest);
  }

  /** Looks past spaces, and the bytes of a byte order mark, which are negative. */
  private static boolean mayBeObject(byte[] body) {
    for (byte each : body) {
      if (each > ' ') {
        return each == '{';
      }
    }
    return false;
  }
}
