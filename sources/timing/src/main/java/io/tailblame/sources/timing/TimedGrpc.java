package io.tailblame.sources.timing;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ManagedChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Function;

/** A gRPC service. Its usual client is a generated blocking stub, on one shared channel. */
final class TimedGrpc extends TextsGrpc.TextsImplBase {
  private final Corpus corpus;

  private TimedGrpc(Corpus corpus) {
    this.corpus = corpus;
  }

  static TimedBackend single(Corpus corpus) {
    String address = TimedBackend.serve(TimedGrpc.class, corpus);
    var stub = stub(address);
    Function<String, String> get =
        key -> stub.get(TextId.newBuilder().setId(key).build()).getText();
    return new TimedBackend(
        "grpc",
        Map.of(
            "url",
            "grpc://" + address,
            "method",
            "timing.Texts/Get",
            "request",
            "{\"id\": \"{key}\"}"),
        () -> keys -> keys.stream().map(get).toList(),
        TimedGrpc::textOf);
  }

  static TimedBackend batch(Corpus corpus) {
    String address = TimedBackend.serve(TimedGrpc.class, corpus);
    var stub = stub(address);
    TimedClient usual =
        keys ->
            stub.batchGet(TextIds.newBuilder().addAllIds(keys).build()).getItemsList().stream()
                .map(TextMessage::getText)
                .toList();
    return new TimedBackend(
        "grpc",
        Map.of(
            "url", "grpc://" + address,
            "method", "timing.Texts/BatchGet",
            "request", "{\"ids\": [\"{key...}\"]}",
            "items", "items",
            "key_field", "id"),
        () -> usual,
        TimedGrpc::textOf);
  }

  private static TextsGrpc.TextsBlockingStub stub(String address) {
    return TextsGrpc.newBlockingStub(
        ManagedChannelBuilder.forTarget(address).usePlaintext().build());
  }

  private static String textOf(byte[] message) {
    try {
      return TextMessage.parseFrom(message).getText();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0]));
    NettyServerBuilder.forAddress(address)
        .directExecutor()
        .addService(new TimedGrpc(Corpus.valueOf(args[1])))
        .addService(ProtoReflectionServiceV1.newInstance())
        .build()
        .start()
        .awaitTermination();
  }

  @Override
  public void get(TextId asked, StreamObserver<TextMessage> reply) {
    reply.onNext(message(asked.getId()));
    reply.onCompleted();
  }

  @Override
  public void batchGet(TextIds asked, StreamObserver<TextMessages> reply) {
    TextMessages.Builder all = TextMessages.newBuilder();
    asked.getIdsList().forEach(id -> all.addItems(message(id)));
    reply.onNext(all.build());
    reply.onCompleted();
  }

  private TextMessage message(String id) {
    return TextMessage.newBuilder().setId(id).setText(corpus.text(id)).build();
  }
}
