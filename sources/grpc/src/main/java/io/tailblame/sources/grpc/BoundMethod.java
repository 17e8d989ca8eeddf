package io.tailblame.sources.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.BodyTemplate;
import io.tailblame.sources.templates.WantedKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MethodShape} that has been checked against its service's descriptors. Safe to share
 * among threads.
 */
final class BoundMethod {
  /** Only a string field takes this. */
  private static final String TEXT_SAMPLE = "a key?";

  private final BodyTemplate template;
  private final Descriptor requestType;
  private final Descriptor valueType;
  private final @Nullable ProtoSplitter splitter;
  private final JsonFormat.@Nullable Printer printer;

  /** Throws {@link IllegalArgumentException}, with the fix, if the shape does not fit. */
  BoundMethod(MethodShape shape, ProtoFiles files) {
    MethodDescriptor method = files.method(shape.method());
    String items = shape.items();
    template = shape.request();
    requestType = method.getInputType();
    splitter =
        items == null ? null : new ProtoSplitter(method.getOutputType(), items, shape.keyFields());
    valueType = splitter == null ? method.getOutputType() : splitter.itemType();
    printer =
        shape.format() == ValueFormat.JSON
            ? JsonFormat.printer()
                .usingTypeRegistry(files.types())
                .omittingInsignificantWhitespace()
                .sortingMapKeys()
            : null;
    checkRequest();
  }

  /** Protobuf's JSON would take "007" for the number 7, so a number's placeholder has no quotes. */
  private void checkRequest() {
    try {
      encode(template.sample(TEXT_SAMPLE));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(
          ("the request is no %s (%s); put a placeholder in quotes for a string field,"
                  + " and in none for an integer")
              .formatted(requestType.getFullName(), e.getMessage()),
          e);
    }
  }

  /** Returns the message that asks for these keys. */
  byte[] request(List<WantedKey> keys) throws Refusal {
    try {
      return encode(template.fill(keys));
    } catch (InvalidProtocolBufferException e) {
      throw new Refusal("the key is out of range for its field of the request");
    }
  }

  private byte[] encode(byte[] json) throws InvalidProtocolBufferException {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(requestType);
    JsonFormat.parser().merge(new String(json, UTF_8), message);
    return message.buildPartial().toByteArray();
  }

  /** Returns how to cut up a reply, or null if all of it is one key's value. */
  @Nullable ProtoSplitter splitter() {
    return splitter;
  }

  /** Returns a message in the form in which it is kept. */
  Value format(Value message) throws Refusal {
    if (printer == null || !message.found()) {
      return message;
    }
    try {
      return Value.wrap(
          printer.print(DynamicMessage.parseFrom(valueType, message.bytes())).getBytes(UTF_8));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw ProtoSplitter.misfit();
    }
  }
}
