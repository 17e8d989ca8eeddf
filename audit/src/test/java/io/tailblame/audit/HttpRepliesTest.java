package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.HttpReplies.Form;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpRepliesTest {
  private static final List<Key> KEYS = Key.range(Backend.ITEMS, 1, 2);
  private static final String FIRST = KEYS.get(0).json(7);
  private static final Form OBJECT = new Form("json", false);
  private static final Form LINES = new Form("raw", true);

  @Test
  void aValueCountsOnlyInItsOwnKeysPlace() {
    String found = "{'outcome':'found','value':" + FIRST + "}";
    assertThat(read(OBJECT, "{'results':[" + found + "," + found + "],'page':'whole'}"))
        .containsExactly(7, Answer.WRONG);
  }

  @Test
  void aPageWithAKeyLeftOutMustBeCalledThin() {
    String results = "{'results':[{'outcome':'left_out'},{'outcome':'not_found'}],";
    assertThat(read(OBJECT, results + "'page':'thin'}"))
        .containsExactly(Answer.LEFT_OUT, Answer.NIL);
    assertThat(read(OBJECT, results + "'page':'whole'}")).containsExactly(Answer.GARBLED);
  }

  @Test
  void aStreamMayLackAKeyOnlyIfItsLastLineHasAnError() {
    String first = "{'index':0,'outcome':'found','bytes':" + FIRST.length() + "}\n" + FIRST + "\n";
    assertThat(read(LINES, first + "{'page':'failed','error':'TIMEOUT'}\n"))
        .containsExactly(7, Answer.TIMEOUT);
    assertThat(read(LINES, first + "{'page':'whole'}\n")).containsExactly(Answer.GARBLED);
    assertThat(read(LINES, first + first + "{'page':'whole'}\n")).containsExactly(Answer.GARBLED);
    assertThat(read(LINES, first)).containsExactly(Answer.GARBLED);
  }

  /** An apostrophe stands for a quote. */
  private static List<Integer> read(Form form, String body) {
    Reply reply = HttpReplies.read(KEYS, form, 200, body.replace('\'', '"').getBytes(UTF_8));
    return reply.answers().stream().map(Answer::version).toList();
  }
}
