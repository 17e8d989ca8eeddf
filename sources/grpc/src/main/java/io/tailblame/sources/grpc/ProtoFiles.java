package io.tailblame.sources.grpc;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The {@code .proto} files that describe a service. For one thread at a time. */
final class ProtoFiles {
  private final Map<String, FileDescriptorProto> byName = new LinkedHashMap<>();
  private final Map<String, FileDescriptor> built = new HashMap<>();
  private final Set<String> begun = new HashSet<>();

  /** Reads what {@code protoc --descriptor_set_out} writes. */
  static ProtoFiles of(byte[] descriptorSet) {
    try {
      ProtoFiles files = new ProtoFiles();
      FileDescriptorSet.parseFrom(descriptorSet).getFileList().forEach(files::add);
      return files;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(
          "this is no descriptor set; make one with protoc --include_imports --descriptor_set_out",
          e);
    }
  }

  void add(FileDescriptorProto file) {
    byName.putIfAbsent(file.getName(), file);
  }

  /** Returns whether each of the other's files is here too, unchanged. */
  boolean includes(ProtoFiles other) {
    return byName.entrySet().containsAll(other.byName.entrySet());
  }

  /** Returns a file that is imported, but has not been added. */
  Optional<String> missing() {
    return byName.values().stream()
        .flatMap(file -> file.getDependencyList().stream())
        .filter(name -> !byName.containsKey(name))
        .findFirst();
  }

  /** Returns the unary method with a name such as {@code shop.Prices/Get}. */
  MethodDescriptor method(String fullName) {
    Map<String, MethodDescriptor> methods = new TreeMap<>();
    all()
        .flatMap(file -> file.getServices().stream())
        .flatMap(service -> service.getMethods().stream())
        .forEach(each -> methods.put(each.getService().getFullName() + "/" + each.getName(), each));
    MethodDescriptor method = methods.get(fullName);
    if (method == null) {
      throw new IllegalArgumentException(
          "there is no method " + fullName + ", only " + methods.keySet());
    }
    if (method.isClientStreaming() || method.isServerStreaming()) {
      throw new IllegalArgumentException(fullName + " streams; name a unary method");
    }
    return method;
  }

  /** Returns every message type, for printing an {@code Any}. */
  List<Descriptor> types() {
    return all().flatMap(file -> file.getMessageTypes().stream()).toList();
  }

  private Stream<FileDescriptor> all() {
    return byName.keySet().stream().map(this::build);
  }

  private FileDescriptor build(String name) {
    FileDescriptor done = built.get(name);
    if (done != null) {
      return done;
    }
    FileDescriptorProto file = byName.get(name);
    if (file == null) {
      throw new IllegalArgumentException(name + " is missing; run protoc with --include_imports");
    }
    if (!begun.add(name)) {
      throw new IllegalArgumentException(name + " imports itself");
    }
    FileDescriptor[] imports =
        file.getDependencyList().stream().map(this::build).toArray(FileDescriptor[]::new);
    try {
      done = FileDescriptor.buildFrom(Editions.asProto2(file), imports);
    } catch (DescriptorValidationException | RuntimeException e) {
      // Protobuf checks only some of a file. A field with no type gives a NullPointerException.
      throw new IllegalArgumentException(name + " is invalid: " + e.getMessage(), e);
    }
    built.put(name, done);
    return done;
  }
}
