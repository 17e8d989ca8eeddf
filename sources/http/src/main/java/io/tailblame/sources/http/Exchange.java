package io.tailblame.sources.http;

import io.tailblame.sources.support.Refusal;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.client.Response;
import org.eclipse.jetty.client.Result;
import org.eclipse.jetty.http.HttpStatus;

/**
 * One request, and the reading of its response. The client calls it from one thread at a time.
 *
 * <p>It ends in one of three ways. It succeeds; or it is refused, when it was never sent or the
 * service has had its say; or it is lost, when the service may still be at work.
 */
abstract class Exchange {
  final Body body;
  private volatile boolean sent;

  Exchange(Body body) {
    this.body = body;
  }

  abstract void onHeaders(Response response) throws Refusal;

  abstract void onContent(ByteBuffer content) throws Refusal;

  abstract void onEnd() throws Refusal;

  abstract void onFailure(String reason, boolean lost);

  /** Runs when the request has a connection and is about to be written. */
  void onTurn(Request request) throws Refusal {}

  final void send(Request request) {
    request
        .onRequestBegin(
            begun -> {
              step(begun, () -> onTurn(begun));
              sent = begun.getAbortCause() == null;
            })
        .onResponseHeaders(response -> step(request, () -> onHeaders(response)))
        .onResponseContent((response, content) -> step(request, () -> onContent(content)))
        .send(result -> onComplete(request, result));
  }

  private void onComplete(Request request, Result result) {
    // A response can end before an abort takes effect.
    Throwable aborted = request.getAbortCause();
    Throwable failure = aborted == null ? result.getFailure() : aborted;
    try {
      if (failure == null) {
        onEnd();
        return;
      }
    } catch (Refusal e) {
      failure = e;
    } finally {
      body.clear();
    }
    int status = result.getResponse().getStatus();
    boolean gatewayGaveUp =
        status == HttpStatus.BAD_GATEWAY_502 || status == HttpStatus.GATEWAY_TIMEOUT_504;
    boolean definite = failure instanceof Refusal || failure instanceof SSLHandshakeException;
    onFailure(reasonFor(failure), sent && (gatewayGaveUp || !definite));
  }

  static Refusal unexpected(Response response) {
    return new Refusal("the service answered with status " + response.getStatus());
  }

  /** Jetty's own messages can quote the URL or the bytes received, so only their kind is told. */
  private static String reasonFor(Throwable failure) {
    if (failure instanceof Refusal || failure instanceof SSLHandshakeException) {
      return Refusal.reasonFor(failure);
    }
    return failure instanceof TimeoutException
        ? "the service did not answer in time"
        : "the request failed with " + failure.getClass().getSimpleName();
  }

  private interface Step {
    void run() throws Refusal;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An abort ends in the completion listener.
  private static void step(Request request, Step step) {
    try {
      if (request.getAbortCause() == null) {
        step.run();
      }
    } catch (Refusal | RuntimeException e) {
      request.abort(e);
    }
  }
}
