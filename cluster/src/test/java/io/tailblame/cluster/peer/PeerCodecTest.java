package io.tailblame.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.link.Address;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.PeerMessage;
import io.tailblame.engine.PeerMessage.Ask;
import io.tailblame.engine.PeerMessage.Declined;
import io.tailblame.engine.PeerMessage.Found;
import io.tailblame.engine.PeerMessage.Ping;
import io.tailblame.engine.PeerMessage.Pong;
import io.tailblame.engine.PeerMessage.Reply;
import io.tailblame.engine.PeerMessage.Wanted;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerCodecTest {
  private static final Ask ASK =
      new Ask(-1, 5, List.of(new Wanted("é", -7, Key.of("k")), new Wanted("b", 0, Key.of(""))));
  private static final Reply REPLY =
      new Reply(
          2,
          List.of(
              new Found(0, Value.wrap(new byte[] {1, 2, 3}), -7, new Position(-1, 4)),
              new Found(1, Value.wrap(new byte[0]), 0, null),
              new Found(2, Value.NOT_FOUND, 9, null),
              new Declined(1023)));

  private static byte[] bytes(PeerMessage message) {
    return Fuzz.bytes(out -> PeerCodec.write(out, message));
  }

  private static PeerMessage copy(PeerMessage message) {
    return PeerCodec.read(Unpooled.wrappedBuffer(bytes(message)));
  }

  @Test
  void messagesSurviveTheWire() {
    for (PeerMessage message : List.of(ASK, new Ping(5), new Pong(6), new Reply(3, List.of()))) {
      assertThat(copy(message)).isEqualTo(message);
    }
    Reply reply = (Reply) copy(REPLY);
    assertThat(reply).usingRecursiveComparison().isEqualTo(REPLY);
    assertThat(((Found) reply.results().get(1)).value().found()).isTrue();
    assertThat(((Found) reply.results().get(2)).value().found()).isFalse();
    assertThat(PeerCodec.expectedBytes(REPLY)).isGreaterThanOrEqualTo(bytes(REPLY).length);
  }

  @Test
  void survivesFuzzing() {
    List<byte[]> good = new ArrayList<>(List.of(bytes(ASK), bytes(REPLY), bytes(new Ping(5))));
    good.add(Fuzz.bytes(out -> PeerCodec.writeHello(out, Address.loopback(1))));

    Fuzz.parser(
        good,
        input -> {
          if (PeerCodec.readHello(input) == null) {
            PeerCodec.read(input);
          }
        });
  }
}
