package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.Key;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A gRPC service in front of the database, with a batch method. An item's JSON is its key's value.
 */
final class GrpcFront implements Piece {
  private static final String METHOD = "shop.Items/BatchGet";
  private static final String FILE =
      """
      name: "items.proto" package: "shop" syntax: "proto3"
      message_type { name: "Ask" field { name: "ids" number: 1 type: TYPE_INT32 label: LABEL_REPEATED } }
      message_type { name: "Item"
        field { name: "id" number: 1 type: TYPE_INT32 }
        field { name: "body" number: 2 type: TYPE_STRING } }
      message_type { name: "Found"
        field { name: "items" number: 1 type_name: "Item" label: LABEL_REPEATED }
        field { name: "errors" number: 2 type: TYPE_STRING label: LABEL_REPEATED } }
      service { name: "Items" method { name: "BatchGet" input_type: "Ask" output_type: "Found" } }
      """;

  private final Stage stage;
  private final SqlPair database;
  private final int port = FreePorts.next();
  private final Executor threads = Executors.newFixedThreadPool(SqlPair.SERVICE_THREADS);
  private final Circuit circuit;
  private final Path descriptors;
  private final Descriptor ask;
  private final Descriptor found;
  private io.grpc.Server server;
  private volatile boolean halfDown;

  GrpcFront(Stage stage, SqlPair database) throws Exception {
    this.stage = stage;
    this.database = database;
    circuit = stage.fleet.circuitTo(port);
    FileDescriptorProto proto = TextFormat.parse(FILE, FileDescriptorProto.class);
    descriptors =
        Files.write(
            stage.root.resolve("items.pb"),
            FileDescriptorSet.newBuilder().addFile(proto).build().toByteArray());
    FileDescriptor file = FileDescriptor.buildFrom(proto, new FileDescriptor[0]);
    ask = file.findMessageTypeByName("Ask");
    found = file.findMessageTypeByName("Found");
    server = open();
  }

  @Override
  public String setting() {
    return """
        type: grpc
        source:
          url: grpc://%s
          method: %s
          descriptor_set: %s
          request: '{"ids": [{key...}]}'
          items: items
          key_field: id
          format: json
        """
        .formatted(circuit.address(), METHOD, descriptors);
  }

  @Override
  public List<Task> faults() {
    List<Task> faults =
        new ArrayList<>(
            stage.serviceFaults(
                circuit, () -> server.shutdownNow().awaitTermination(), () -> server = open()));
    faults.add(stage.misbehave("leaves out items", () -> halfDown = true, () -> halfDown = false));
    return faults;
  }

  private io.grpc.Server open() throws IOException {
    var method =
        MethodDescriptor.newBuilder(
                ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(ask)),
                ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(found)))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(METHOD)
            .build();
    return NettyServerBuilder.forAddress(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
        .executor(threads)
        .addService(
            ServerServiceDefinition.builder("shop.Items")
                .addMethod(method, ServerCalls.asyncUnaryCall(this::answer))
                .build())
        .build()
        .start();
  }

  private void answer(DynamicMessage request, StreamObserver<DynamicMessage> replies) {
    List<?> ids = (List<?>) request.getField(ask.findFieldByName("ids"));
    List<Key> keys = ids.stream().map(id -> new Key(stage.backend, (Integer) id)).toList();
    boolean partial = halfDown;
    try {
      var text = new StringBuilder(partial ? "errors: 'a shard is down'" : "");
      database
          .read(keys)
          .forEach(
              (key, json) -> {
                if (!partial || key.rank() % 2 == 0) {
                  // Protobuf's text format is JSON with no quotes round the names.
                  text.append(" items ")
                      .append(new String(json, UTF_8).replaceAll("\"(id|body)\"", "$1"));
                }
              });
      DynamicMessage.Builder reply = DynamicMessage.newBuilder(found);
      TextFormat.merge(text, reply);
      replies.onNext(reply.build());
      replies.onCompleted();
    } catch (SQLException | IOException e) {
      replies.onError(Status.UNAVAILABLE.withDescription(e.toString()).asException());
    }
  }
}
