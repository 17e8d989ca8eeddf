package io.tailblame.sources.support.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReadReplicaTest {
  private static Object fake(Class<?> type, InvocationHandler calls) {
    return type.isInterface()
        ? Proxy.newProxyInstance(
            ReadReplicaTest.class.getClassLoader(), new Class<?>[] {type}, calls)
        : null;
  }

  @Test
  void aReplicaWhoseConnectionHasBrokenIsAtOnceSentNothing() throws Exception {
    AtomicInteger reads = new AtomicInteger();
    CountDownLatch closed = new CountDownLatch(1);
    InvocationHandler answersOnce =
        (self, method, arguments) ->
            switch (method.getName()) {
              case "prepareStatement" -> {
                if (reads.get() > 0) {
                  reads.set(100);
                  throw new SQLException("connection reset");
                }
                yield fake(method.getReturnType(), Proxy.getInvocationHandler(self));
              }
              case "next" -> reads.getAndIncrement() == 0;
              case "getColumnCount" -> 1;
              case "getString" -> "17";
              default -> {
                if (reads.get() == 100) {
                  closed.countDown();
                }
                yield fake(method.getReturnType(), Proxy.getInvocationHandler(self));
              }
            };
    ReadReplica replica =
        new ReadReplica(
            "crashing", null, () -> (Connection) fake(Connection.class, answersOnce), "");
    var unused = replica.expectedNanos();
    closed.await();

    assertThat(replica.expectedNanos()).isEqualTo(Heartbeat.NEVER);
  }
}
