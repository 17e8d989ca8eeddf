package io.tailblame.server;

import static io.tailblame.server.Rehearsal.BACKEND;
import static io.tailblame.server.Rehearsal.KEYS_A_PAGE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.Engine;
import io.tailblame.server.resp.RespServer;
import io.tailblame.server.status.ServerStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.List;

/** Rehearses each command that names keys, on a new connection every turn. */
final class RehearsedSidecar implements Rehearsal.Front {
  private static final int MAX_CONNECTIONS = 400;
  private static final int INFO_ONE_IN = 10;
  private static final int TIMEOUT_MILLIS = 10_000;

  private final Rehearsal rehearsal;
  private final Network clients = new Network(Security.NONE, 1);
  private final Engine engine;
  private final Address port;

  RehearsedSidecar(Rehearsal rehearsal) {
    this.rehearsal = rehearsal;
    engine = rehearsal.newEngine(new LoopScheduler(clients.loops(), rehearsal.scheduler()));
    rehearsal.addBackends(engine);
    port =
        new RespServer(
                clients,
                Rehearsal.ANY_PORT,
                engine,
                MAX_CONNECTIONS,
                each -> ServerStatus.of(BACKEND, engine, each, 0, 0).info())
            .address();
  }

  @Override
  public Engine engine() {
    return engine;
  }

  @Override
  public void sendPages(int turn) {
    String commands =
        frame("HELLO " + (2 + turn % 2))
            + frame("MGET" + keys(KEYS_A_PAGE))
            + frame("TB.BEGIN")
            + frame("MGET" + keys(KEYS_A_PAGE))
            + frame("GET" + keys(1))
            + frame("TB.END")
            + frame("TB.DROP" + keys(1))
            + frame("TB.FRESH" + keys(1))
            + frame("MGET" + keys(KEYS_A_PAGE))
            + frame(turn % INFO_ONE_IN == 0 ? "INFO" : "PING");
    try (Socket socket = new Socket(port.host(), port.port())) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(commands.getBytes(US_ASCII));
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String frame(String command) {
    List<String> words = List.of(command.split(" "));
    return words.stream()
        .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
        .collect(joining("", "*" + words.size() + "\r\n", ""));
  }

  private String keys(int count) {
    return rehearsal.keys(count).stream()
        .map(key -> " " + (key.hashCode() % 4 == 0 ? BACKEND : Rehearsal.USUAL_BACKEND) + ":" + key)
        .collect(joining());
  }

  @Override
  public void close() {
    engine.close();
    clients.close();
  }
}
