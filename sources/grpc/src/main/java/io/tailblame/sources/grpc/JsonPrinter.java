package io.tailblame.sources.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.util.JsonFormat;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.List;
import java.util.Set;

/** Prints messages of one type as JSON, within an allowance. Safe to share among threads. */
final class JsonPrinter {
  private final Descriptor type;
  private final List<Descriptor> known;
  private final JsonFormat.TypeRegistry types;

  /** Takes the types that an {@code Any} may hold. */
  JsonPrinter(Descriptor type, List<Descriptor> known) {
    this.type = type;
    this.known = known;
    this.types = JsonFormat.TypeRegistry.newBuilder().add(known).build();
  }

  MessageSurvey survey(Value message) throws Refusal {
    return new MessageSurvey(type, message.bytes(), types);
  }

  /** Returns the JSON of a message, given its {@link #survey}. */
  Value print(Value message, MessageSurvey survey, Allowance allowance) throws Refusal {
    Tally room = new Tally(allowance);
    try {
      if (!room.tryAdd(survey.heapBytes())) {
        throw new Refusal(
            "the heap has no room to print a reply of so many fields as JSON; use format: protobuf");
      }
      Text text = new Text(room);
      try (Writer out = new BufferedWriter(new OutputStreamWriter(text, UTF_8), 512)) {
        JsonFormat.printer()
            .usingTypeRegistry(typesWith(survey.unknownTypes()))
            .omittingInsignificantWhitespace()
            .sortingMapKeys()
            .appendTo(DynamicMessage.parseFrom(type, message.bytes()), out);
      }
      return Value.wrap(text.bytes.toByteString().toByteArray());
    } catch (IOException | DescriptorValidationException | IllegalArgumentException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : ProtoSplitter.misfit();
    } finally {
      room.clear();
    }
  }

  /** Takes each unknown type for one with no fields, so that only its name is printed. */
  private JsonFormat.TypeRegistry typesWith(Set<String> unknown)
      throws DescriptorValidationException {
    if (unknown.isEmpty()) {
      return types;
    }
    JsonFormat.TypeRegistry.Builder all = JsonFormat.TypeRegistry.newBuilder().add(known);
    for (String name : unknown) {
      int dot = name.lastIndexOf('.');
      FileDescriptorProto file =
          FileDescriptorProto.newBuilder()
              .setName(name)
              .setPackage(name.substring(0, Math.max(dot, 0)))
              .addMessageType(DescriptorProto.newBuilder().setName(name.substring(dot + 1)))
              .build();
      all.add(FileDescriptor.buildFrom(file, new FileDescriptor[0]).getMessageTypes());
    }
    return all.build();
  }

  /** Gathers the JSON, and stops the printer as soon as there is too much of it. */
  private static final class Text extends OutputStream {
    final ByteString.Output bytes = ByteString.newOutput();
    private final Tally room;

    Text(Tally room) {
      this.room = room;
    }

    @Override
    public void write(int next) throws IOException {
      write(new byte[] {(byte) next}, 0, 1);
    }

    @Override
    public void write(byte[] more, int from, int length) throws IOException {
      if (bytes.size() + length > Value.MAX_BYTES) {
        throw new IOException(new Refusal(Job.TOO_LARGE));
      }
      if (!room.tryAdd(2L * length)) {
        throw new IOException(new Refusal(Allowance.NO_ROOM));
      }
      bytes.write(more, from, length);
    }
  }
}
