package io.tailblame.server.resp;

import io.tailblame.cluster.link.Security;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Sidecar;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The handshakes and housekeeping that Redis clients send. For one connection's event loop. */
final class Session {
  /** The Redis release whose handshake this follows. Clients choose their commands by it. */
  static final String REDIS_VERSION = "7.2.0";

  private static final int MAX_NAME_BYTES = 256;

  private final Supplier<String> info;
  private final Security security;
  private final RequestReader request;
  private final Encoder out;
  private final Departure departure;
  private final MgetErrors usualErrors;
  private final long id;
  private boolean authenticated;
  private boolean quitting;
  private byte @Nullable [] name;
  private MgetErrors mgetErrors;

  Session(
      Sidecar sidecar,
      RequestReader request,
      Encoder out,
      MgetErrors mgetErrors,
      Supplier<String> info) {
    this.info = info;
    this.departure = new Departure(sidecar.balancing().balancer());
    this.usualErrors = mgetErrors;
    this.security = sidecar.security();
    this.request = request;
    this.out = out;
    this.id = sidecar.clients().nextId();
    this.authenticated = !security.hasSecret();
    this.mgetErrors = mgetErrors;
  }

  MgetErrors mgetErrors() {
    return mgetErrors;
  }

  Departure departure() {
    return departure;
  }

  /** Returns whether it has a setting that its client would not repeat on a new connection. */
  boolean isCustomised() {
    return mgetErrors != usualErrors;
  }

  boolean authenticated() {
    return authenticated;
  }

  boolean quitting() {
    return quitting;
  }

  boolean allows(String command) {
    return authenticated
        || command.equals("AUTH")
        || command.equals("HELLO")
        || command.equals("QUIT");
  }

  /** Returns whether the request has this many arguments, having written an error if not. */
  boolean takes(int min, int max) {
    boolean fits = request.count() - 1 >= min && request.count() - 1 <= max;
    if (!fits) {
      String command = request.text(0).toLowerCase(Locale.ROOT);
      out.error("ERR wrong number of arguments for '" + command + "' command");
    }
    return fits;
  }

  /** Runs the current request, and returns false if its command is none of these. */
  boolean run(String command) {
    switch (command) {
      case "HELLO" -> hello();
      case "AUTH" -> given(1, 2, this::auth);
      case "PING" -> given(0, 1, request.count() == 1 ? () -> out.simple("PONG") : this::echo);
      case "ECHO" -> given(1, 1, this::echo);
      case "SELECT" -> given(1, 1, this::select);
      case "TB.ERRORS" -> given(1, 1, this::chooseErrors);
      case "CLIENT" -> given(1, 4, this::client);
      case "CONFIG" -> given(2, Limits.KEYS_PER_COMMAND, this::config);
      case "INFO" -> out.bulk("# Server\r\nredis_version:" + REDIS_VERSION + "\r\n" + info.get());
      case "COMMAND" -> command();
      case "CLUSTER" -> out.error("ERR This instance has cluster support disabled");
      case "READONLY", "READWRITE" -> out.ok();
      case "QUIT" -> {
        quitting = true;
        out.ok();
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private void given(int min, int max, Runnable command) {
    if (takes(min, max)) {
      command.run();
    }
  }

  private void hello() {
    String version = request.count() > 1 ? request.text(1) : String.valueOf(out.protocol());
    if (!version.equals("2") && !version.equals("3")) {
      out.error("NOPROTO unsupported protocol version");
      return;
    }
    int nameAt = 0;
    for (int at = 2; at < request.count(); at += 2) {
      if (request.word(at).equals("AUTH") && at + 2 < request.count()) {
        if (!authenticate(++at + 1)) {
          return;
        }
      } else if (request.word(at).equals("SETNAME") && at + 1 < request.count()) {
        nameAt = at + 1;
      } else {
        out.error("ERR Syntax error in HELLO option");
        return;
      }
    }
    if (!authenticated) {
      out.error("NOAUTH HELLO must be called with the client already authenticated, or with AUTH");
    } else if (nameAt == 0 || setName(nameAt)) {
      out.setProtocol(Integer.parseInt(version));
      introduce();
    }
  }

  private void introduce() {
    out.map(7);
    pair("server", "tailblame");
    pair("version", REDIS_VERSION);
    out.bulk("proto");
    out.integer(out.protocol());
    out.bulk("id");
    out.integer(id);
    pair("mode", "standalone");
    pair("role", "master");
    out.bulk("modules");
    out.array(0);
  }

  private void pair(String key, String value) {
    out.bulk(key);
    out.bulk(value);
  }

  private void auth() {
    if (authenticate(request.count() - 1)) {
      out.ok();
    }
  }

  /** Any user name will do: there is one secret. */
  private boolean authenticate(int passwordAt) {
    if (!security.hasSecret()) {
      out.error("ERR AUTH was called, but this server has no secret configured");
      return false;
    }
    if (!security.matches(request.bytes(passwordAt))) {
      out.error("WRONGPASS invalid username-password pair");
      return false;
    }
    authenticated = true;
    return true;
  }

  private void echo() {
    out.bulk(request.bytes(1));
  }

  private void select() {
    if (request.text(1).equals("0")) {
      out.ok();
    } else {
      out.error("ERR DB index is out of range; there is only database 0");
    }
  }

  private void chooseErrors() {
    try {
      mgetErrors = MgetErrors.parse(request.text(1));
      out.ok();
    } catch (IllegalArgumentException e) {
      out.error("ERR " + e.getMessage());
    }
  }

  private void client() {
    switch (request.word(1)) {
      case "NO-EVICT", "NO-TOUCH" -> out.ok();
      case "SETINFO" -> {
        if (request.count() == 4 && request.word(2).equals("LIB-NAME")) {
          departure.setLibrary(request.text(3));
        }
        out.ok();
      }
      case "MAINT_NOTIFICATIONS" -> given(2, 4, this::chooseNotifications);
      case "ID" -> out.integer(id);
      case "SETNAME" -> {
        if (takes(2, 2) && setName(2)) {
          out.ok();
        }
      }
      case "GETNAME" -> {
        if (name == null) {
          out.nil();
        } else {
          out.bulk(name);
        }
      }
      case "REPLY" -> chooseReplies();
      case "TRACKING" ->
          out.error("ERR a client-side cache could outlive the 2 s bound, so tracking is refused");
      default -> unknownSubcommand();
    }
  }

  /** A client that expects no reply would take the refusal, and all after it, for later replies. */
  private void chooseReplies() {
    if (request.count() == 3 && request.word(2).equals("ON")) {
      out.ok();
    } else {
      out.error("ERR every command is answered, so CLIENT REPLY is refused");
      quitting = true;
    }
  }

  private void chooseNotifications() {
    if (departure.canNotify() && out.protocol() == 3) {
      departure.setNotifications(request.word(2).equals("ON"));
      out.ok();
    } else {
      unknownSubcommand();
    }
  }

  private boolean setName(int at) {
    if (request.length(at) > MAX_NAME_BYTES) {
      out.error("ERR a client's name takes at most " + MAX_NAME_BYTES + " bytes");
      return false;
    }
    name = request.length(at) == 0 ? null : request.bytes(at);
    return true;
  }

  private void config() {
    if (request.word(1).equals("GET")) {
      out.map(0);
    } else {
      unknownSubcommand();
    }
  }

  /** Clients ask in order to offer hints or to route keys, and manage without. */
  private void command() {
    if (request.count() == 1) {
      out.array(0);
    } else {
      unknownSubcommand();
    }
  }

  private void unknownSubcommand() {
    out.error("ERR unknown subcommand '" + request.text(1) + "'");
  }
}
