package io.tailblame.sources.grpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.tailblame.sources.support.Refusal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks a server once for the files that describe one of its services. */
final class ServerReflection {
  private static final long TIMEOUT_MILLIS = 5000;
  private static final int MAX_REQUESTS = 500;

  private final GrpcChannel channel;
  private final MethodDescriptor<byte[], byte[]> method;
  private final ProtoFiles files = new ProtoFiles();
  private final Set<String> asked = new HashSet<>();

  private ServerReflection(GrpcChannel channel, String version) {
    this.channel = channel;
    this.method =
        UnaryCall.method("grpc.reflection." + version + ".ServerReflection/ServerReflectionInfo");
  }

  /** Tries both versions of the protocol, whose messages are the same. */
  static CompletableFuture<ProtoFiles> describe(
      GrpcChannel channel, String service, List<String> extraTypes) {
    return new ServerReflection(channel, "v1")
        .askForAll(service, extraTypes)
        .exceptionallyCompose(
            failure ->
                String.valueOf(failure.getMessage()).endsWith(Status.Code.UNIMPLEMENTED.name())
                    ? new ServerReflection(channel, "v1alpha").askForAll(service, extraTypes)
                    : failedFuture(failure));
  }

  /** Goes on without any of the extra types that the server does not give. */
  private CompletableFuture<ProtoFiles> askForAll(String service, List<String> extraTypes) {
    CompletableFuture<ProtoFiles> all = askForSymbol(service);
    for (String type : extraTypes) {
      all = all.thenCompose(before -> askForSymbol(type).exceptionally(failure -> before));
    }
    return all;
  }

  private CompletableFuture<ProtoFiles> askForSymbol(String name) {
    return ask(ServerReflectionRequest.newBuilder().setFileContainingSymbol(name).build(), name);
  }

  private CompletableFuture<ProtoFiles> ask(ServerReflectionRequest request, String name) {
    if (!asked.add(name) || asked.size() > MAX_REQUESTS) {
      return failedFuture(new Refusal("the server does not give " + name));
    }
    return channel
        .call(method, request.toByteArray(), TIMEOUT_MILLIS, null)
        .thenCompose(reply -> read(reply.message(), name));
  }

  private CompletableFuture<ProtoFiles> read(byte[] reply, String name) {
    try {
      ServerReflectionResponse response = ServerReflectionResponse.parseFrom(reply);
      if (!response.hasFileDescriptorResponse()) {
        return failedFuture(new Refusal("the server does not know " + name));
      }
      for (ByteString file : response.getFileDescriptorResponse().getFileDescriptorProtoList()) {
        files.add(FileDescriptorProto.parseFrom(file));
      }
    } catch (InvalidProtocolBufferException e) {
      return failedFuture(new Refusal("the server's reply cannot be read"));
    }
    return files
        .missing()
        .map(
            file -> ask(ServerReflectionRequest.newBuilder().setFileByFilename(file).build(), file))
        .orElseGet(() -> completedFuture(files));
  }
}
