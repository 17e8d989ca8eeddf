package io.tailblame.server.resp;

import io.tailblame.server.resp.RespPage.Shape;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.ProtocolException;
import io.tailblame.server.sidecar.Reply;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks one connection's requests, and hands each to what runs it. For its event loop only. */
final class Commands {
  private static final Pattern MILLIS = Pattern.compile("\\d{1,7}(\\.\\d{1,20})?");
  private static final Set<String> WRITES =
      Set.of(
          ("APPEND COPY DECR DECRBY DEL EXPIRE EXPIREAT FLUSHALL FLUSHDB GETDEL GETEX GETSET HDEL"
                  + " HINCRBY HMSET HSET HSETNX INCR INCRBY INCRBYFLOAT LPOP LPUSH MOVE MSET MSETNX"
                  + " PERSIST PEXPIRE PEXPIREAT PSETEX RENAME RESTORE RPOP RPUSH SADD SET SETBIT"
                  + " SETEX SETNX SETRANGE SREM UNLINK XADD ZADD ZREM")
              .split(" "));

  private final RequestReader request;
  private final Encoder out;
  private final KeyCommands pages;
  private final Session session;
  private boolean inTransaction;

  Commands(RequestReader request, Encoder out, KeyCommands pages, Session session) {
    this.request = request;
    this.out = out;
    this.pages = pages;
    this.session = session;
  }

  /** Runs the current request, writing its reply or leaving gaps in it. */
  void run(Reply reply) throws ProtocolException {
    String name = request.word(0);
    if (name.equals("POST") || name.equals("HOST:")) {
      // A web page can make a browser send HTTP to loopback, with commands in the body.
      throw new ProtocolException("this connection speaks the Redis protocol, not HTTP");
    }
    if (!session.allows(name)) {
      out.error("NOAUTH Authentication required.");
    } else if ((inTransaction || name.equals("MULTI")) && !name.equals("QUIT")) {
      refuseTransaction(name);
    } else if (request.count() - 1 > Limits.KEYS_PER_COMMAND && !WRITES.contains(name)) {
      out.error("TOOLARGE a command takes at most " + Limits.KEYS_PER_COMMAND + " keys");
      if (name.equals("MGET") || name.equals("TB.FRESH")) {
        pages.refused();
      }
    } else {
      dispatch(name, reply);
    }
  }

  /**
   * Runs none of its commands, and says so only at its end, as Redis does. A client that met an
   * error any sooner could leave replies unread, and take them for those of later commands.
   */
  private void refuseTransaction(String name) {
    switch (name) {
      case "MULTI", "DISCARD" -> out.ok();
      case "EXEC" ->
          out.error(
              "EXECABORT this cache runs no transaction; read with MGET, or pipeline with no MULTI");
      default -> out.simple("QUEUED");
    }
    inTransaction = !name.equals("EXEC") && !name.equals("DISCARD");
  }

  private void dispatch(String name, Reply reply) {
    switch (name) {
      case "GET" -> {
        if (session.takes(1, 1)) {
          pages.lookUp(reply, Shape.SINGLE, false);
        }
      }
      case "MGET", "TB.FRESH" -> {
        if (session.takes(1, Limits.KEYS_PER_COMMAND)) {
          Shape shape = session.mgetErrors() == MgetErrors.WHOLE ? Shape.WHOLE : Shape.IN_PLACE;
          pages.lookUp(reply, shape, name.equals("TB.FRESH"));
        }
      }
      case "TB.DROP" -> {
        if (session.takes(1, Limits.KEYS_PER_COMMAND)) {
          pages.drop(reply);
        }
      }
      case "TB.BEGIN" -> {
        if (session.takes(0, request.kind() == null ? 1 : 2)) {
          pages.begin();
        }
      }
      case "TB.END" -> {
        if (session.takes(0, 1)) {
          endPage(request.count() == 1 ? "0" : request.text(1));
        }
      }
      default -> {
        if (WRITES.contains(name)) {
          out.error(
              "ERR writes go to the backend, not to this read-through cache. To see a write at"
                  + " once, follow it with TB.DROP key");
        } else if (!session.run(name)) {
          out.error("ERR unknown command '" + request.text(0) + "'; read with GET or MGET");
        }
      }
    }
  }

  private void endPage(String outsideMillis) {
    if (MILLIS.matcher(outsideMillis).matches()) {
      pages.end((long) (Double.parseDouble(outsideMillis) * 1e6));
      out.ok();
    } else {
      out.error("ERR TB.END takes the milliseconds spent on uncached calls, such as 12.5");
    }
  }
}
