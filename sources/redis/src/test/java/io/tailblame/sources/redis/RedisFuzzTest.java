package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.memory.Allowance;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.util.RedisInputStream;

/** Jedis parses every reply but the values of {@code MGET}. */
class RedisFuzzTest {
  @Test
  void aValueIsReadWholeOrRefused() {
    Fuzzer.ofText("$11\r\nBoils fast.\r\n", "$0\r\n\r\n", "_\r\n")
        .splicing("-", "0", "9", "\r\n", "$", "99999999999999999999")
        .allowingBytes(Value.MAX_BYTES + (256 << 10))
        .refusingWith(JedisConnectionException.class)
        .run(
            input -> {
              List<Value> read = new ArrayList<>();
              RedisLink.readValue(
                  new RedisInputStream(new ByteArrayInputStream(input)),
                  new Allowance(),
                  read::add);
              Value value = read.get(0);
              String text = new String(value.bytes(), ISO_8859_1);
              assertThat(new String(input, ISO_8859_1))
                  .contains(value.found() ? text + "\r\n" : "_\r\n");
            });
  }
}
