package io.tailblame.sources.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.Refusal;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisBusyException;

class RunIdTest {
  @Test
  void aRedisThatIsInALongScriptIsNotTakenForAnother() throws Refusal {
    assertThat(RunId.in(new JedisAccessControlException("NOPERM")).isKnown()).isFalse();
    assertThatThrownBy(() -> RunId.in(new JedisBusyException("BUSY"))).isInstanceOf(Refusal.class);
  }
}
