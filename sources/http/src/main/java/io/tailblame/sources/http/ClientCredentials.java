package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.tailblame.plugin.Setting;
import java.net.URI;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * How to get bearer tokens by OAuth 2's client credentials grant (RFC 6749, section 4.4). It is
 * immutable.
 *
 * <pre>{@code
 * backend.oauth(
 *     ClientCredentials.of("https://login.internal/token", "shop", Secret.inFile(path))
 *         .withParameter("scope", "prices.read"));
 * }</pre>
 */
public final class ClientCredentials {
  private final URI url;
  private final String clientId;
  private final Supplier<String> secret;
  private final NavigableMap<String, String> parameters;
  private final boolean secretInBody;

  private ClientCredentials(
      URI url,
      String clientId,
      Supplier<String> secret,
      NavigableMap<String, String> parameters,
      boolean secretInBody) {
    this.url = url;
    this.clientId = clientId;
    this.secret = secret;
    this.parameters = parameters;
    this.secretInBody = secretInBody;
  }

  /** Takes the secret from a supplier, which must not block, each time that a token is needed. */
  public static ClientCredentials of(String tokenUrl, String clientId, Supplier<String> secret) {
    return new ClientCredentials(
        UrlTemplate.parse(tokenUrl), clientId, secret, new TreeMap<>(), false);
  }

  /** Reads a fleet file's {@code oauth} section. */
  public static ClientCredentials from(Setting oauth) {
    String clientId = oauth.get("client_id").text();
    Supplier<String> secret = oauth.get("client_secret").secret();
    ClientCredentials credentials =
        oauth.get("token_url").parseSecret(url -> of(url, clientId, secret), "http://host/");
    for (String name : List.of("scope", "audience", "resource")) {
      if (oauth.get(name).present()) {
        credentials = credentials.withParameter(name, oauth.get(name).text());
      }
    }
    return oauth.get("secret_in_body").or("false").flag()
        ? credentials.withSecretInBody()
        : credentials;
  }

  /** Adds a parameter to the token request, such as {@code scope} or {@code audience}. */
  public ClientCredentials withParameter(String name, String value) {
    NavigableMap<String, String> more = new TreeMap<>(parameters);
    more.put(name, value);
    return new ClientCredentials(url, clientId, secret, more, secretInBody);
  }

  /** Sends the id and the secret as form parameters, for a server that takes no HTTP Basic. */
  public ClientCredentials withSecretInBody() {
    return new ClientCredentials(url, clientId, secret, parameters, true);
  }

  URI url() {
    return url;
  }

  /** Returns what decides whose data the tokens give access to. */
  public List<Object> identity() {
    return List.of(url, clientId, parameters);
  }

  Outgoing tokenRequest() {
    Map<String, String> form = new LinkedHashMap<>(Map.of("grant_type", "client_credentials"));
    form.putAll(parameters);
    Map<String, String> headers = new HashMap<>(Map.of("Accept", "application/json"));
    if (secretInBody) {
      form.put("client_id", clientId);
      form.put("client_secret", secret.get());
    } else {
      String pair = Protocol.escape(clientId) + ":" + Protocol.escape(secret.get());
      headers.put(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(US_ASCII)));
    }
    String body =
        form.entrySet().stream()
            .map(each -> Protocol.escape(each.getKey()) + "=" + Protocol.escape(each.getValue()))
            .collect(joining("&"));
    return new Outgoing(
        Origin.target(url),
        headers,
        new Outgoing.Posted("application/x-www-form-urlencoded", body.getBytes(US_ASCII)));
  }
}
