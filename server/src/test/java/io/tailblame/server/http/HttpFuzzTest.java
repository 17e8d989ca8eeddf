package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.server.http.JsonCheck.Verdict;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HttpFuzzTest {
  private static final String[] JSON_WORDS = {
    "\"",
    "\\",
    "{",
    "}",
    "[",
    "]",
    ",",
    ":",
    "\n",
    " ",
    "0",
    "-",
    ".",
    "e",
    "+",
    "\\u",
    "\\ud83d",
    "\\ude00",
    "null",
    "\303\251",
    "\360\237\230\200",
    "\t"
  };

  private static Fuzzer inUtf8(String... good) {
    return Fuzzer.of(Stream.of(good).map(text -> text.getBytes(UTF_8)).toList());
  }

  /** Checks a value between bytes that would complete it, if the check read past its ends. */
  private static Verdict verdict(byte[] value) {
    ByteBuffer buffer = ByteBuffer.allocate(value.length + 17);
    buffer.put((byte) '[').put(value).put("\"]}1\"]}1\"]}1\"]}1".getBytes(UTF_8));
    return JsonCheck.of(buffer, 1, 1 + value.length);
  }

  private static boolean jacksonTakes(byte[] value) {
    try (JsonParser json =
        PageClient.JSON.createParser(
            UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString())) {
      int roots = 0;
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (!UTF_8.newEncoder().canEncode(json.getText())) {
          return false;
        }
        roots += json.getParsingContext().inRoot() ? 1 : 0;
      }
      return roots == 1;
    } catch (IOException e) {
      return false;
    }
  }

  @Test
  void theCheckOfAValueAgreesWithJackson() {
    inUtf8(
            "{\"name\":\"a blue teapot, \\\"größe\\\" \\ud83d\\ude00 \uD83D\uDE00 €\",\"n\":[-1.5e+3,0]}",
            "[true,false,null,{},[],\"\\u00e9\\n\\/\"]\r\n",
            "\"\u0800\uD7FF\uE000\uDBFF\uDFFF\"",
            "-0.25E7")
        .splicing(JSON_WORDS)
        .run(
            value -> {
              String text = new String(value, ISO_8859_1);
              Verdict ifJson =
                  text.contains("\n") || text.contains("\r")
                      ? Verdict.SEVERAL_LINES
                      : Verdict.ONE_LINE;
              assertThat(verdict(value)).isEqualTo(jacksonTakes(value) ? ifJson : Verdict.NOT_JSON);
            });
  }

  @Test
  void aValueThatCommonParsersWouldRefuseDoesNotCountAsJson() {
    assertThat(verdict(nested(JsonCheck.MAX_DEPTH))).isEqualTo(Verdict.ONE_LINE);
    assertThat(verdict(nested(JsonCheck.MAX_DEPTH + 1))).isEqualTo(Verdict.NOT_JSON);
    assertThat(verdict(nested(1_000_000))).isEqualTo(Verdict.NOT_JSON);
    assertThat(verdict("1".repeat(1001).getBytes(UTF_8))).isEqualTo(Verdict.NOT_JSON);
  }

  private static byte[] nested(int depth) {
    return ("[".repeat(depth) + "]".repeat(depth)).getBytes(UTF_8);
  }

  @Test
  void aDamagedBodyIsRefusedOrGivesTheKeysThatItSpells() {
    inUtf8(
            "{\"keys\":[\"a:é\\u00e9\",{\"base64\":\"YTr/\"},\"\"],\"kind\":\"product\"}",
            "{\"deadline_ms\":1.5,\"fresh\":true,\"stream\":null,\"values\":\"raw\",\"keys\":[\"a\"]}")
        .splicing(JSON_WORDS)
        .refusingWith(Problem.class)
        .run(
            body -> {
              PageQuery query = new PageQuery(body, body.length, null);
              JsonNode keys = PageClient.JSON.readTree(body).get("keys");
              assertThat(query.count()).isEqualTo(keys.size());
              for (int i = 0; i < keys.size(); i++) {
                int from = query.offset(i);
                assertThat(Arrays.copyOfRange(query.array(), from, from + query.length(i)))
                    .isEqualTo(
                        keys.get(i).isTextual()
                            ? keys.get(i).asText().getBytes(UTF_8)
                            : Base64.getDecoder().decode(keys.get(i).get("base64").asText()));
              }
            });
  }

  @Test
  void damagedRequestsLeaveNoMemoryHeld() throws IOException {
    String head = "POST /v1/page HTTP/1.1\r\n";
    String body = "{\"keys\":[\"reviews:1\",\"x\"],\"stream\":true}";
    try (Rig rig = new Rig()) {
      Fuzzer.ofText(
              (head + "Content-Length: " + body.length() + "\r\n\r\n" + body).repeat(2),
              head + "Transfer-Encoding: chunked\r\n\r\n28\r\n" + body + "\r\n0\r\n\r\n")
          .splicing("\r\n", "Expect: 100-continue\r\n", "Connection: close\r\n", "HTTP/1.0", "9")
          .thinnedBy(10)
          .allowingBytes(64 << 20)
          .run(
              input -> {
                EmbeddedChannel channel = new EmbeddedChannel();
                rig.serve(channel);
                channel.writeInbound(Unpooled.wrappedBuffer(input));
                channel.runPendingTasks();
                ByteBuf first =
                    channel.outboundMessages().stream()
                        .map(ByteBuf.class::cast)
                        .findFirst()
                        .orElse(Unpooled.EMPTY_BUFFER);
                assertThat(first.toString(ISO_8859_1)).matches("(?s)|HTTP/1.1 [124]\\d\\d .*|-.*");
                channel.finishAndReleaseAll();
                assertThat(rig.server.clients().heldBytes()).isZero();
              });
    }
  }
}
