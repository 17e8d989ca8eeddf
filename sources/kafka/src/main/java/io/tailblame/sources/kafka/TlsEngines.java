package io.tailblame.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.ClientTls;
import java.security.KeyStore;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Lends a {@link ClientTls} to Kafka's clients. It is public only so that they can make one. */
public final class TlsEngines implements SslEngineFactory {
  static final String SETTING = "tailblame.tls";

  private ClientTls tls = ClientTls.JVM;

  @Override
  public void configure(Map<String, ?> settings) {
    tls = (ClientTls) requireNonNull(settings.get(SETTING));
  }

  @Override
  public SSLEngine createClientSslEngine(String host, int port, String identification) {
    return tls.engine(host, port);
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    throw new UnsupportedOperationException("this is for clients");
  }

  @Override
  public boolean shouldBeRebuilt(Map<String, Object> settings) {
    return false;
  }

  @Override
  public Set<String> reconfigurableConfigs() {
    return Set.of();
  }

  @Override
  public @Nullable KeyStore keystore() {
    return null;
  }

  @Override
  public @Nullable KeyStore truststore() {
    return null;
  }

  @Override
  public void close() {}
}
