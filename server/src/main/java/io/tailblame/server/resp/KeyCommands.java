package io.tailblame.server.resp;

import io.tailblame.data.TraceParent;
import io.tailblame.engine.Engine;
import io.tailblame.server.resp.RespPage.Shape;
import io.tailblame.server.sidecar.BackendTable;
import io.tailblame.server.sidecar.Connection;
import io.tailblame.server.sidecar.PageRequest;
import io.tailblame.server.sidecar.Pages;
import io.tailblame.server.sidecar.Reply;
import io.tailblame.server.sidecar.Target;
import io.tailblame.server.sidecar.Targets;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's commands that name keys or pages. For its event loop only.
 *
 * <p>A first key of {@code @kind} names the page's kind, and its place in the reply tells which
 * keys were left out. A command with no such place leaves nothing out, so its nil always means "not
 * found".
 */
final class KeyCommands {
  private final Connection connection;
  private final Pages pages;
  private final RequestReader request;
  private final Encoder out;
  private final Departure departure;

  KeyCommands(Connection connection, RequestReader request, Encoder out, Departure departure) {
    this.departure = departure;
    this.connection = connection;
    this.pages = connection.pages();
    this.request = request;
    this.out = out;
  }

  /** Runs the request's keys as one round. */
  void lookUp(Reply reply, Shape shape, boolean fresh) {
    Arguments keys = new Arguments(request, shape == Shape.SINGLE ? null : request.kind(), fresh);
    RespPage writer = new RespPage(connection.out(), out, shape, keys.count(), keys.mayBeThin());
    String wrongKind = pages.lookUp(keys, writer, reply);
    if (wrongKind != null) {
      out.error(wrongKind);
    }
  }

  /** Opens a page of several rounds. The request may give its kind, and then its parent span. */
  void begin() {
    int parentAt = request.kind() == null ? 1 : 2;
    String wrongKind =
        pages.begin(
            request.kind(),
            parentAt < request.count() ? TraceParent.parse(request.text(parentAt)) : null);
    if (wrongKind == null) {
      out.ok();
    } else {
      out.error(wrongKind);
    }
  }

  void end(long outsideNanos) {
    pages.end(outsideNanos);
  }

  void refused() {
    pages.refused();
  }

  /** Drops the request's keys, or none if any is wrong. A crash after the reply loses none. */
  void drop(Reply reply) {
    BackendTable backends = connection.sidecar().backends();
    Arguments keys = new Arguments(request, null, false);
    Targets split = backends.targets(keys);
    for (int i = 0; i < split.count(); i++) {
      if (!split.has(i)) {
        out.error(backends.refusal(keys, i));
        return;
      }
    }
    List<Target> targets = IntStream.range(0, split.count()).mapToObj(split::get).toList();
    targets.forEach(target -> target.backend().drop(target.key()));
    targets.stream()
        .filter(Target::looksLikeGlob)
        .findFirst()
        .ifPresentOrElse(this::explainGlob, out::ok);
    reply.hold();
    Engine engine = connection.sidecar().engine();
    Runnable answer = () -> engine.confirmDrops(safe -> confirm(reply, safe));
    long waitNanos = departure.dropped(engine.scheduler().nanos());
    if (waitNanos > 0) {
      engine.scheduler().schedule(waitNanos, answer);
    } else {
      answer.run();
    }
  }

  private void confirm(Reply reply, boolean safe) {
    if (safe) {
      reply.answered();
    } else {
      reply.failed(
          () ->
              out.error(
                  "NOTDURABLE the keys were dropped, but no peer or disk that the fleet counts on has"
                      + " the drop, so a crash or a power cut may undo it. Send it again"));
    }
  }

  /** A real key may hold a star, so it is dropped all the same. */
  private void explainGlob(Target target) {
    out.error(
        ("NOPATTERN '%s' is no pattern, so only the key with that very name was dropped. Send"
                + " %2$s:{}* for every key of the backend, or %2$s:{NAME}* for a group")
            .formatted(target.name(), target.backend().name()));
  }

  /** The current request's arguments, from its first key on. */
  private record Arguments(RequestReader request, @Nullable String kind, boolean fresh)
      implements PageRequest {
    @Override
    public int count() {
      return request.count() - firstKey();
    }

    @Override
    public byte[] array() {
      return request.array();
    }

    @Override
    public int offset(int index) {
      return request.offset(firstKey() + index);
    }

    @Override
    public int length(int index) {
      return request.length(firstKey() + index);
    }

    @Override
    public boolean mayBeThin() {
      return kind != null;
    }

    private int firstKey() {
      return kind == null ? 1 : 2;
    }
  }
}
