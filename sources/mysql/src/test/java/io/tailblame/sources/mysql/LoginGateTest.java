package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.mysql.internal.LoginSockets;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** MySQL blocks a machine after 100 broken handshakes in a row. */
class LoginGateTest extends EachFlavour {
  private final AtomicLong nanos = new AtomicLong();

  private Connection dial(String options) throws SQLException {
    String url = db.url() + "?socketFactory=" + LoginSockets.class.getName() + options;
    return DriverManager.getConnection(url, ScratchMysql.USER, "");
  }

  @Test
  void anHourOfFailingTlsBreaksFewHandshakes() throws Exception {
    LoginGate gate = new LoginGate(nanos::get);
    AtomicInteger handshakes = new AtomicInteger();
    Callable<Connection> distrustful =
        () -> {
          handshakes.incrementAndGet();
          return dial("&sslMode=verify-ca");
        };
    for (int second = 0; second < 3600; second++) {
      nanos.addAndGet(SECONDS.toNanos(1));
      assertThatThrownBy(() -> gate.pass(distrustful)).isInstanceOf(SQLException.class);
    }
    assertThat(handshakes).hasValueBetween(20, 50);

    nanos.addAndGet(SECONDS.toNanos(900));
    gate.pass(() -> dial("")).close();
    gate.pass(() -> dial("")).close();
  }

  @Test
  void loginsThatAStalledServerLeavesUnansweredAreFewAndFinishLater() throws Exception {
    MysqlLogin login = new MysqlLogin(db.url(), "follower", null);
    ExecutorService backends = Executors.newCachedThreadPool();
    try (Connection administrator = db.connect()) {
      String count = "SHOW GLOBAL STATUS LIKE 'Aborted_connects'";
      var before = Jdbc.rows(administrator, count);
      db.pause();
      try {
        Callable<Connection> connect = login::connect;
        for (var each : backends.invokeAll(Collections.nCopies(120, connect))) {
          assertThatThrownBy(each::get).hasMessageContaining("timed out");
        }
      } finally {
        db.resume();
        backends.shutdown();
      }

      eventually().ignoreExceptions().untilAsserted(() -> login.connect().close());
      assertThat(Jdbc.rows(administrator, count)).isEqualTo(before);
    }
  }

  @Test
  void aNameThatNoLongerResolvesIsDialledAtItsLastAddress() throws Exception {
    assertReachesTheDatabase(InetSocketAddress.createUnresolved("db.invalid", db.port()));
  }

  @Test
  void aNameThatHasMovedIsNotDialledAtTheAddressInTheJvmsCache() throws Exception {
    InetAddress cached = InetAddress.getByAddress("db.invalid", new byte[] {127, 0, 0, 2});

    assertReachesTheDatabase(new InetSocketAddress(cached, db.port()));
  }

  private void assertReachesTheDatabase(InetSocketAddress ofDriver) throws Exception {
    Callable<Connection> login =
        () -> {
          LoginSockets.route("db.invalid", "127.0.0.1");
          try (Socket socket = new LoginSockets().createSocket()) {
            socket.connect(ofDriver);
            assertThat(socket.isConnected()).isTrue();
          }
          return dial("");
        };

    new LoginGate(nanos::get).pass(login).close();
  }

  @Test
  void aServerThatWasDownIsDialledAtOnce() throws Exception {
    LoginGate gate = new LoginGate(nanos::get);
    db.kill();
    for (int i = 0; i < 20; i++) {
      assertThatThrownBy(() -> gate.pass(() -> dial(""))).hasMessageContaining("refused");
    }
    db.restart();

    gate.pass(() -> dial("")).close();
  }
}
