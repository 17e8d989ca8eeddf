package io.tailblame.shop.estate;

import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** A gRPC service. Takes its port. */
final class StockService extends StockGrpc.StockImplBase {
  private final PublishedNumbers units;

  private StockService(PublishedNumbers units) {
    this.units = units;
  }

  public static void main(String[] args) throws Exception {
    var units = new PublishedNumbers("stock-events", Map.of("1", 12, "2", 40, "3", 0));
    NettyServerBuilder.forAddress(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0])))
        .addService(new StockService(units))
        .addService(ProtoReflectionServiceV1.newInstance())
        .build()
        .start()
        .awaitTermination();
  }

  @Override
  public void get(ProductId product, StreamObserver<StockLevel> reply) {
    Integer count = units.get(product.getId()).orElse(null);
    if (count == null) {
      reply.onError(Status.NOT_FOUND.asException());
      return;
    }
    reply.onNext(StockLevel.newBuilder().setId(product.getId()).setUnits(count).build());
    reply.onCompleted();
  }

  @Override
  public void set(StockLevel level, StreamObserver<StockLevel> reply) {
    try {
      units.set(level.getId(), level.getUnits());
      reply.onNext(level);
      reply.onCompleted();
    } catch (ExecutionException | InterruptedException e) {
      reply.onError(Status.UNAVAILABLE.withCause(e).asException());
    }
  }
}
