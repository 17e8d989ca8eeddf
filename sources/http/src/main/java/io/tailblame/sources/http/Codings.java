package io.tailblame.sources.http;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.tailblame.sources.support.Refusal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The content codings that a request asks for. A body is kept as it comes, and is decoded only to
 * be judged.
 */
record Codings(Set<String> names) {
  static final String IDENTITY = "identity";

  /** For a reply that we read ourselves. */
  static final Codings NONE = new Codings(Set.of());

  private static final Codings CHUNKED = new Codings(Set.of("chunked"));

  /** Takes an {@code Accept-Encoding} header, in which a weight of zero means "not this one". */
  static Codings listedIn(String header) {
    return new Codings(
        Stream.of(header.toLowerCase(Locale.ROOT).split(",", -1))
            .filter(entry -> !entry.matches(".*;\\s*q=0(\\.0*)?\\s*"))
            .map(entry -> entry.replaceFirst(";.*", "").strip())
            .collect(toUnmodifiableSet()));
  }

  /** Refuses a body that has any other coding. */
  void require(HttpResponse response) throws Refusal {
    if (!cover(response.headers(), HttpHeaderNames.CONTENT_ENCODING)
        || !CHUNKED.cover(response.headers(), HttpHeaderNames.TRANSFER_ENCODING)) {
      throw new Refusal(
          "the service encoded its answer unasked; have it send no Content-Encoding but one that"
              + " the request's Accept-Encoding lists");
    }
  }

  /** Returns the coding of a response's body. */
  static String of(HttpResponse response) {
    String name = String.join(",", response.headers().getAll(HttpHeaderNames.CONTENT_ENCODING));
    return name.isEmpty() ? IDENTITY : name.toLowerCase(Locale.ROOT);
  }

  /** Throws for a coding that it does not know. */
  static InputStream decoded(byte[] body, String coding) throws IOException {
    InputStream bytes = new ByteArrayInputStream(body);
    return switch (coding) {
      case "gzip", "x-gzip" -> new GZIPInputStream(bytes);
      case "deflate" -> new InflaterInputStream(bytes);
      default -> throw new IOException("unknown content coding");
    };
  }

  private boolean cover(HttpHeaders headers, CharSequence header) {
    for (String value : headers.getAll(header)) {
      String name = value.toLowerCase(Locale.ROOT);
      if (!(name.isEmpty()
          || name.equals(IDENTITY)
          || names.contains(name)
          || names.contains("*"))) {
        return false;
      }
    }
    return true;
  }
}
