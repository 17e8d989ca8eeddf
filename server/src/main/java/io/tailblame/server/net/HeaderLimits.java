package io.tailblame.server.net;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * The limits on a request's headers, on every HTTP port. Netty limits only their bytes, and holds a
 * header of four bytes in over a hundred.
 */
public final class HeaderLimits implements HttpHeadersFactory {
  public static final int BYTES = 16 << 10;
  public static final int COUNT = 100;

  private final DefaultHttpHeadersFactory usual;

  private HeaderLimits(DefaultHttpHeadersFactory usual) {
    this.usual = usual;
  }

  /** Returns the settings for a decoder of HTTP/1.1. */
  public static HttpDecoderConfig config() {
    return new HttpDecoderConfig()
        .setMaxHeaderSize(BYTES)
        .setHeadersFactory(new HeaderLimits(DefaultHttpHeadersFactory.headersFactory()))
        .setTrailersFactory(new HeaderLimits(DefaultHttpHeadersFactory.trailersFactory()));
  }

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders(usual.getNameValidator(), usual.getValueValidator()) {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() == COUNT) {
          throw new TooLongHttpHeaderException("a request may have at most " + COUNT + " headers");
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return usual.newEmptyHeaders();
  }
}
