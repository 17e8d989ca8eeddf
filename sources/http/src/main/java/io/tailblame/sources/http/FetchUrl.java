package io.tailblame.sources.http;

import io.netty.handler.codec.http.HttpResponse;

/**
 * Where one kind of fetch goes, and how it keeps caches from answering. Any thread may call it.
 *
 * <p>The first answer that shows a proxy is thrown away, and asked for again with a nonce. Once the
 * service has given a value despite the nonce, every request has one.
 */
final class FetchUrl {
  /** Whether a request has a nonce. */
  enum Nonce {
    NONE,
    ADDED,
    /** Added just after the same request with none had found a value, so this must find it too. */
    ON_TRIAL
  }

  final Pool pool;
  private final CacheBuster buster;
  private volatile Nonce usual;

  FetchUrl(Pool pool, CacheBuster buster) {
    this.pool = pool;
    this.buster = buster;
    this.usual = buster == CacheBuster.ALWAYS ? Nonce.ADDED : Nonce.NONE;
  }

  /** Returns how a fetch first asks. */
  Nonce usualNonce() {
    return usual;
  }

  /** Returns whether an answer must be thrown away, and asked for again with a nonce. */
  boolean needsNonce(Nonce sent, HttpResponse response) {
    return sent == Nonce.NONE && buster == CacheBuster.AUTO && Proxies.mayCache(response.headers());
  }

  /** Notes that a request has found a value. */
  void found(Nonce sent) {
    if (sent != Nonce.NONE) {
      usual = Nonce.ADDED;
    }
  }
}
