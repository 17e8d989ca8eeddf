package io.tailblame.sources.grpc;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.NameWatch;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives gRPC a host's addresses as they change. gRPC's own resolver looks only when a connection
 * fails, so it follows neither a move nor a new instance. Any thread may call it.
 */
final class PollingResolver extends NameResolver.Factory {
  private final Authority at;
  private final NameWatch.Resolver names;
  private Set<InetAddress> known = Set.of();
  private @Nullable UnknownHostException failure;
  private NameResolver.@Nullable Listener2 listener;

  PollingResolver(Authority at, NameWatch.Resolver names) {
    this.at = at;
    this.names = names;
  }

  /** Looks the name up, which may block. If that fails, the addresses that it had stay in use. */
  void look() {
    try {
      found(Set.copyOf(List.of(names.resolve(at.host()))));
    } catch (UnknownHostException e) {
      failed(e);
    }
  }

  private synchronized void found(Set<InetAddress> addresses) {
    if (!addresses.equals(known)) {
      known = addresses;
      tell();
    }
  }

  private synchronized void failed(UnknownHostException cause) {
    failure = cause;
    if (known.isEmpty()) {
      tell();
    }
  }

  private synchronized void setListener(NameResolver.@Nullable Listener2 next) {
    listener = next;
    tell();
  }

  private void tell() {
    if (listener != null && !known.isEmpty()) {
      List<EquivalentAddressGroup> instances =
          known.stream()
              .map(address -> new EquivalentAddressGroup(new InetSocketAddress(address, at.port())))
              .toList();
      listener.onResult(
          NameResolver.ResolutionResult.newBuilder()
              .setAddressesOrError(StatusOr.fromValue(instances))
              .build());
    } else if (listener != null && failure != null) {
      listener.onError(Status.UNAVAILABLE.withCause(failure));
    }
  }

  /** The channel asks for a resolver each time that it replaces its connections. */
  @Override
  public NameResolver newNameResolver(URI target, NameResolver.Args args) {
    return new NameResolver() {
      @Override
      public String getServiceAuthority() {
        return (at.host().contains(":") ? "[" + at.host() + "]" : at.host()) + ":" + at.port();
      }

      @Override
      public void start(Listener2 started) {
        setListener(started);
      }

      @Override
      public void shutdown() {
        setListener(null);
      }
    };
  }

  @Override
  public String getDefaultScheme() {
    return "tailblame";
  }
}
