package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Empty;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import com.google.protobuf.util.JsonFormat;
import io.tailblame.sources.support.Refusal;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one pass over a message's bytes shows: how much heap it would take once parsed, which can be
 * a hundred times its size, and what its descriptors lack. For one thread at a time.
 */
final class MessageSurvey {
  private static final int MESSAGE_BYTES = 200;
  private static final int FIELD_BYTES = 48;
  private static final int PACKED_VALUE_BYTES = 28;
  private static final int MAX_DEPTH = 100;

  private final JsonFormat.TypeRegistry types;
  private final Set<String> unknownTypes = new HashSet<>();
  private long heapBytes;
  private boolean hasUnknownFields;

  MessageSurvey(Descriptor type, byte[] message, JsonFormat.TypeRegistry types) throws Refusal {
    this.types = types;
    try {
      walk(type, UnsafeByteOperations.unsafeWrap(message), 0);
    } catch (IOException e) {
      throw ProtoSplitter.misfit();
    }
  }

  long heapBytes() {
    return heapBytes;
  }

  boolean hasUnknownFields() {
    return hasUnknownFields;
  }

  /** Returns the types that some {@code Any} holds, and that the descriptors lack. */
  Set<String> unknownTypes() {
    return unknownTypes;
  }

  private void walk(Descriptor type, ByteString message, int depth) throws IOException, Refusal {
    if (depth > MAX_DEPTH) {
      throw ProtoSplitter.misfit();
    }
    heapBytes += MESSAGE_BYTES;
    if (type.getFullName().equals("google.protobuf.Any")) {
      walkAny(FieldPath.fieldsOf(message, number -> number <= 2), depth);
    }
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    for (int tag; (tag = in.readTag()) != 0; ) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      hasUnknownFields |= field == null;
      heapBytes += field == null ? MESSAGE_BYTES : FIELD_BYTES;
      int from = in.getTotalBytesRead();
      if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        walkContent(field, in.readBytes(), depth);
      } else if (in.skipField(tag)
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
        heapBytes += (long) MESSAGE_BYTES * (in.getTotalBytesRead() - from);
      }
    }
  }

  private void walkContent(@Nullable FieldDescriptor field, ByteString content, int depth)
      throws IOException, Refusal {
    if (field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
      walk(field.getMessageType(), content, depth + 1);
    } else if (field != null && field.isPackable()) {
      int leastBytes = field.getLiteType().getWireType() == WireFormat.WIRETYPE_VARINT ? 1 : 4;
      heapBytes += (long) PACKED_VALUE_BYTES * content.size() / leastBytes;
    } else {
      heapBytes += content.size();
    }
  }

  private void walkAny(UnknownFieldSet any, int depth) throws IOException, Refusal {
    String url =
        FieldPath.lastOf(any.getField(1).getLengthDelimitedList(), ByteString.EMPTY).toStringUtf8();
    String name = url.substring(url.lastIndexOf('/') + 1);
    Descriptor type = types.find(name);
    if (type == null && !name.isEmpty() && unknownTypes.size() < Binding.MAX_EXTRA_TYPES) {
      unknownTypes.add(name);
    }
    walk(
        requireNonNullElse(type, Empty.getDescriptor()),
        FieldPath.lastOf(any.getField(2).getLengthDelimitedList(), ByteString.EMPTY),
        depth + 1);
  }
}
