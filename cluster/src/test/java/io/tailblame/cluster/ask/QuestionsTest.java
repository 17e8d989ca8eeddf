package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.ControllerNode;
import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Inspector;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.watch.Dropped;
import io.tailblame.internal.watch.FetchLog;
import io.tailblame.internal.watch.KeyRates;
import io.tailblame.internal.watch.KeyState;
import io.tailblame.internal.watch.SlowPage;
import io.tailblame.time.SystemScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuestionsTest {
  private static final Key KEY = Key.of("17");

  @Test
  void anyQuestionIsReadOrRefused() {
    List<Question<?>> questions =
        List.of(
            new GoalNotice(5),
            new NamesakeNotice(),
            new DropQuestion("a", List.of(KEY, KEY)),
            new KeyQuestion("a", KEY),
            new SlowQuestion("a", "product", 20),
            new HotQuestion("a", 10, Set.of(new KeyRates.Id("a", -3))));

    for (Question<?> question : questions) {
      assertThat(read(QuestionFrames.write(1, question))).isEqualTo(question);
    }
    Fuzz.parser(
        questions.stream().map(it -> ByteBufUtil.getBytes(QuestionFrames.write(1, it))).toList(),
        QuestionsTest::read);
  }

  private static Question<?> read(ByteBuf frame) {
    QuestionFrames.readNumber(frame);
    return QuestionFrames.readQuestion(frame);
  }

  @Test
  void anyAnswerIsReadOrRefused() {
    var state =
        new KeyState(
            Key.of("k"),
            KeyState.Place.HOME,
            new KeyState.Entry(true, 9, -1, false),
            true,
            "CHANGE",
            false,
            new FetchLog.Fetch("RETRY", 4));
    var page =
        new SlowPage(
            "product", 1, 2, true, "a", new SlowPage.Lookup("a", KEY, 3), "no", Map.of("a", 2L));

    checkAnswer(
        new DropQuestion("a", List.of()),
        Optional.of(new Dropped(true, List.of("s"), List.of(Key.of("{k}*")))));
    checkAnswer(new KeyQuestion("a", KEY), Optional.of(state));
    checkAnswer(new SlowQuestion("", "", 5), List.of(new SlowPage.Aged(page, 6)));
    checkAnswer(new HotQuestion("", 5, Set.of()), List.of(new KeyRates("a", KEY, 1, 2, 3, 4)));
  }

  private static <A> void checkAnswer(Question<A> question, A answer) {
    byte[] bytes = Fuzz.bytes(out -> question.writeAnswer(out, answer));

    assertThat(question.readAnswer(Unpooled.wrappedBuffer(bytes))).isEqualTo(answer);
    Fuzz.parser(List.of(bytes), question::readAnswer);
  }

  @Test
  void noReportOrDirectiveIsTakenForAQuestion() {
    for (int length = 0; length <= Wire.MAX_TEXT_BYTES; length++) {
      ByteBuf frame = Unpooled.buffer();
      Wire.writeText(frame, "\u00ff".repeat(length / 2) + "x".repeat(length % 2));
      assertThat(QuestionFrames.isOne(frame.writeLong(-1))).isFalse();
    }
  }

  @Test
  void aThousandServersAnswerOrAreNamed() {
    var settings =
        new ControllerSettings("static", AllocatorSettings.of(SECONDS.toNanos(1)), false);
    Security security = Security.withSecret("a secret for one test").withFleetName("test");
    try (var network = new Network(security, 2);
        var scheduler = new SystemScheduler();
        var engine = new Engine(new ArenaStore(8 << 20), scheduler, 1);
        var controller = new ControllerNode(network, Address.loopback(0), "c", settings)) {
      Inspector inspector = new Inspector(engine);
      List<Dialer> dialers = new ArrayList<>();
      for (int i = 0; i < 1000; i++) {
        LinkHandler server =
            i < 100
                ? (link, frame) ->
                    link.send(11, out -> out.writeBytes(frame, 10).writeBoolean(false))
                : (link, frame) -> QuestionFrames.answer(link, frame, inspector, Runnable::run);
        dialers.add(
            network.dial(List.of(controller.address()), ControlCodec.PROTOCOL, "s" + i, server));
      }
      Asker asker = controller.asker();
      Await.until("all have links", () -> asker.linked().size() == 1000);
      Set<String> servers = new HashSet<>(asker.linked());
      servers.add("gone");

      var answers = asker.ask(new KeyQuestion("a", KEY), servers).join();

      assertThat(answers.given()).hasSize(900);
      assertThat(answers.missing())
          .hasSize(101)
          .containsEntry("s99", Answers.Silence.OLDER_RELEASE)
          .containsEntry("gone", Answers.Silence.NO_LINK);
      dialers.forEach(Dialer::close);
    }
  }
}
