package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNullElse;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.ClientTls;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** Lets gRPC take its engines from a {@link ClientTls}, so that they follow its files. */
final class Http2Tls extends DelegatingSslContext {
  private static final ApplicationProtocolConfig HTTP_2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2);

  /**
   * Empty if {@link ClientTls} checks the name itself. gRPC would take null to mean Java's check.
   */
  private final String nameCheck;

  Http2Tls(ClientTls tls, Authority at) {
    super(
        new JdkSslContext(
            new SSLContext(new Engines(tls, at), null, "TLS") {},
            /* isClient= */ true,
            /* ciphers= */ null,
            IdentityCipherSuiteFilter.INSTANCE,
            HTTP_2,
            ClientAuth.NONE,
            /* protocols= */ null,
            /* startTls= */ false));
    SSLParameters usual = tls.engine(at.host(), at.port()).getSSLParameters();
    nameCheck = requireNonNullElse(usual.getEndpointIdentificationAlgorithm(), "");
  }

  @Override
  protected void initEngine(SSLEngine engine) {
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm(nameCheck);
    engine.setSSLParameters(parameters);
  }

  /** Netty asks a client's context only for engines and their parameters. */
  private static final class Engines extends SSLContextSpi {
    private final ClientTls tls;
    private final Authority at;

    Engines(ClientTls tls, Authority at) {
      this.tls = tls;
      this.at = at;
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return tls.engine(at.host(), at.port());
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return engineCreateSSLEngine();
    }

    @Override
    protected SSLParameters engineGetDefaultSSLParameters() {
      return engineCreateSSLEngine().getSSLParameters();
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      throw new UnsupportedOperationException();
    }
  }
}
