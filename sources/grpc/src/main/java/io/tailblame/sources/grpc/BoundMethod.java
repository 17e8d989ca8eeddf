package io.tailblame.sources.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Struct;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.util.JsonFormat;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.BodyTemplate;
import io.tailblame.sources.templates.Members;
import io.tailblame.sources.templates.ReplyRules;
import io.tailblame.sources.templates.Verdict;
import io.tailblame.sources.templates.WantedKey;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MethodShape} that has been checked against its service's descriptors. Safe to share
 * among threads.
 */
final class BoundMethod {
  /** Only a string field takes this. */
  private static final String TEXT_SAMPLE = "a key?";

  private final ProtoFiles files;
  private final BodyTemplate template;
  private final Descriptor requestType;
  private final Descriptor replyType;
  private final ReplyRules rules;
  private final Supplier<Members> newMembers;

  private final @Nullable ProtoSplitter splitter;
  private final @Nullable JsonPrinter printer;

  /** Throws {@link IllegalArgumentException}, with the fix, if the shape does not fit. */
  BoundMethod(MethodShape shape, ProtoFiles files) {
    MethodDescriptor method = files.method(shape.method());
    String items = shape.items();
    this.files = files;
    template = shape.request();
    requestType = method.getInputType();
    splitter =
        items == null
            ? null
            : new ProtoSplitter(
                method.getOutputType(), items, shape.keyFields(), shape.layout(), shape.rules());
    Descriptor valueType = splitter == null ? method.getOutputType() : splitter.itemType();
    printer = shape.format() == ValueFormat.JSON ? new JsonPrinter(valueType, files.types()) : null;
    replyType = method.getOutputType();
    rules = RpcStatuses.addTo(shape.rules(), replyType);
    newMembers = rules.forItems(List.of());
    rules.forEachDeclaredPath(
        (path, atTop) -> FieldPath.of(atTop ? replyType : valueType, String.join(".", path)));
    checkRequest();
  }

  /** Judges a reply that is all one key's value. */
  Verdict judgeWhole(byte[] reply) throws Refusal {
    Members members = newMembers.get();
    try {
      ProtoMembers.read(UnsafeByteOperations.unsafeWrap(reply), replyType, List.of(), 0, members);
    } catch (IOException e) {
      if (!rules.isEmpty()) {
        throw ProtoSplitter.misfit();
      }
    }
    return rules.ofWhole(members);
  }

  /** Protobuf's JSON would take "007" for the number 7, so a number's placeholder has no quotes. */
  private void checkRequest() {
    byte[] sample = template.sample(TEXT_SAMPLE);
    try {
      encode(sample);
    } catch (InvalidProtocolBufferException e) {
      // The parser's message quotes the value, which may be a secret.
      throw new IllegalArgumentException(
          ("the request is no %s (%s); put a placeholder in quotes for a string field,"
                  + " and in none for an integer")
              .formatted(requestType.getFullName(), misfitIn(sample)));
    }
  }

  /** Names a member of the request that does not fit by itself. */
  private String misfitIn(byte[] sample) {
    String suspect = "its fields do not go together";
    try {
      Struct.Builder members = Struct.newBuilder();
      JsonFormat.parser().merge(new String(sample, UTF_8), members);
      for (String name : members.getFieldsMap().keySet()) {
        FieldDescriptor field = FieldPath.find(requestType, name);
        if (field == null) {
          return "Cannot find field: " + name;
        }
        if (!fits(Struct.newBuilder().putFields(name, members.getFieldsOrThrow(name)).build())) {
          return "the value of %s does not fit its type, %s%s"
              .formatted(
                  name,
                  field.isRepeated() ? "repeated " : "",
                  field.getType().name().toLowerCase(Locale.ROOT));
        }
      }
      return suspect;
    } catch (InvalidProtocolBufferException e) {
      return suspect;
    }
  }

  private boolean fits(Struct members) {
    try {
      encode(JsonFormat.printer().print(members).getBytes(UTF_8));
      return true;
    } catch (InvalidProtocolBufferException e) {
      return false;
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

  /** Returns whether it gives the same value for each reply that an earlier one knew in full. */
  boolean printsAs(BoundMethod earlier) {
    return printer == null || files.includes(earlier.files);
  }

  /** Returns how to cut up a reply, or null if all of it is one key's value. */
  @Nullable ProtoSplitter splitter() {
    return splitter;
  }

  /** Returns how to print a value, or null if it is kept as it came. */
  @Nullable JsonPrinter printer() {
    return printer;
  }
}
