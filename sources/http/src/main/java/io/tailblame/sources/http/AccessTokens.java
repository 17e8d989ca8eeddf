package io.tailblame.sources.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.HeaderValue;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an OAuth access token at hand. Any thread may call it.
 *
 * <p>The first request in the second half of a token's life starts to get the next token, and goes
 * with the old one. So a request waits only for the first token, after one has run out, or after
 * its own was rejected. The token server gets one request at a time, and one a second. A token that
 * has lasted a second may add one more when it is rejected.
 */
public final class AccessTokens implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AccessTokens.class);
  private static final JsonFactory JSON = new JsonFactory();
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long ASK_EVERY_NANOS = SECONDS.toNanos(1);

  /** The life of a token whose server does not say. */
  private static final long USUAL_SECONDS = 600;

  /** RFC 6749's error codes have this form. Anything else that a server says may hold a secret. */
  private static final Pattern ERROR_CODE = Pattern.compile("[a-z]{1,20}(_[a-z]{1,20}){1,3}");

  /** One access token. */
  public final class Token {
    private final AsciiString header;
    private final long renewNanos;
    private final long endsNanos;

    /** When it was first given. Some servers give the same token again until it runs out. */
    private final long firstNanos;

    private Token(String text, long askedNanos, long lifeNanos, @Nullable Token before) {
      header = AsciiString.of("Bearer " + text);
      renewNanos = askedNanos + lifeNanos / 2;
      endsNanos = askedNanos + lifeNanos;
      firstNanos = before != null && before.header.equals(header) ? before.firstNanos : askedNanos;
    }

    /** Returns the value of the {@code Authorization} header. */
    public CharSequence header() {
      return header;
    }

    /**
     * Returns a token for a request that was rejected with this one, or null if it is too soon to
     * ask. Other requests go on with this one meanwhile, since the service may still take it.
     */
    public @Nullable CompletableFuture<Token> replacement() {
      CompletableFuture<Token> asking;
      synchronized (AccessTokens.this) {
        long nowNanos = clock.nanos();
        if (token != null && !token.header.equals(header)) {
          return completedFuture(token);
        }
        if (!latest.isDone()) {
          return latest;
        }
        if (nowNanos - Math.max(firstNanos, rejectedNanos) < ASK_EVERY_NANOS) {
          return null;
        }
        rejectedNanos = nowNanos;
        asking = beginAsking();
      }
      ask(asking);
      return asking;
    }
  }

  private final ClientCredentials credentials;
  private final Client client;
  private final Pool pool;
  private final Clock clock;
  private @Nullable Token token;
  private CompletableFuture<Token> latest =
      failedFuture(new Refusal("no token has been asked for"));
  private long askedNanos = Long.MIN_VALUE / 2;
  private long rejectedNanos = Long.MIN_VALUE / 2;
  private boolean failing;

  AccessTokens(ClientCredentials credentials, Client client, Clock clock) {
    this.credentials = credentials;
    this.client = client;
    this.clock = clock;
    this.pool = client.newPool(credentials.url(), Map.of(), 1, Pool.Lifetime.LIMITED);
  }

  /** Returns tokens for a source that does not speak HTTP. They have a thread of their own. */
  public static AccessTokens open(ClientCredentials credentials, ClientTls tls) {
    Client client = new Client(Dialer.onItsOwnLoop(), new Allowance(), tls, null);
    return new AccessTokens(credentials, client, Clock.SYSTEM);
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns a token to use now, or a {@link Refusal}. */
  public CompletableFuture<Token> current() {
    CompletableFuture<Token> asking = null;
    CompletableFuture<Token> result;
    synchronized (this) {
      long nowNanos = clock.nanos();
      if ((token == null || nowNanos >= token.renewNanos) && mayAsk()) {
        asking = beginAsking();
      }
      result = token != null && nowNanos < token.endsNanos ? completedFuture(token) : latest;
    }
    if (asking != null) {
      ask(asking);
    }
    return result;
  }

  private CompletableFuture<Token> beginAsking() {
    latest = new CompletableFuture<>();
    askedNanos = clock.nanos();
    return latest;
  }

  private boolean mayAsk() {
    return latest.isDone() && clock.nanos() - askedNanos >= ASK_EVERY_NANOS;
  }

  private void ask(CompletableFuture<Token> answer) {
    try {
      pool.sendOnNew(new TokenRequest(answer));
    } catch (RuntimeException e) {
      failed(answer, "the supplier of the secret failed with " + e.getClass().getSimpleName());
    }
  }

  private void failed(CompletableFuture<Token> answer, String cause) {
    boolean first;
    synchronized (this) {
      first = !failing;
      failing = true;
    }
    if (first) {
      LOG.warn("Cannot get an OAuth token from {}: {}", credentials.url().getRawAuthority(), cause);
    }
    answer.completeExceptionally(
        new Refusal(Fault.UNREACHED, "cannot get an OAuth token from token_url: " + cause));
  }

  private final class TokenRequest extends Exchange {
    private final CompletableFuture<Token> answer;
    private final Body body = client.newBody();
    private final long beganNanos = clock.nanos();
    private int status;

    TokenRequest(CompletableFuture<Token> answer) {
      super(credentials.tokenRequest(), Clock.SYSTEM.nanos() + TIMEOUT_NANOS);
      this.answer = answer;
    }

    @Override
    void onTurn(HttpHeaders headers) {}

    @Override
    void onHeaders(HttpResponse response) {
      status = response.status().code();
    }

    @Override
    void onContent(ByteBuffer content) throws Refusal {
      body.add(content);
    }

    @Override
    void onEnd() throws Refusal {
      Map<String, String> members = members();
      if (status != 200) {
        String code = members.getOrDefault("error", "");
        throw new Refusal(
            "it answered with status "
                + status
                + (ERROR_CODE.matcher(code).matches() ? ", " + code : ""));
      }
      String text = members.getOrDefault("access_token", "");
      if (text.isEmpty()
          || !HeaderValue.isPrintable(text)
          || !members.getOrDefault("token_type", "bearer").equalsIgnoreCase("bearer")) {
        throw new Refusal("its reply is not JSON with a bearer access_token");
      }
      Token got;
      synchronized (AccessTokens.this) {
        got = new Token(text, beganNanos, lifeNanos(members.getOrDefault("expires_in", "")), token);
        token = got;
        failing = false;
      }
      answer.complete(got);
    }

    private static long lifeNanos(String seconds) {
      return SECONDS.toNanos(seconds.matches("\\d{1,9}") ? Long.parseLong(seconds) : USUAL_SECONDS);
    }

    /** Returns the reply's strings and numbers by name, or none if it is no JSON object. */
    private Map<String, String> members() {
      Map<String, String> members = new HashMap<>();
      try (JsonParser in = JSON.createParser(body.bytes())) {
        in.nextToken();
        for (String name; (name = in.nextFieldName()) != null; in.skipChildren()) {
          in.nextToken();
          members.put(name, in.getValueAsString(""));
        }
        return members;
      } catch (IOException e) {
        return Map.of();
      }
    }

    @Override
    void onFailure(Refusal refusal, boolean lost) {
      failed(answer, Refusal.reasonFor(refusal));
    }

    @Override
    void release() {
      body.clear();
    }
  }
}
