package io.tailblame.allocator.model;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;

/** The bytes of what {@code TailBlame} has learned: a version, then each backend's numbers. */
final class LearnedCodec {
  private static final int VERSION = 2;
  private static final int NUMBERS = new BackendModel().numbers().length;

  private LearnedCodec() {}

  static byte[] toBytes(Map<String, BackendModel> models) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.writeByte(VERSION);
      out.writeShort(models.size());
      for (Map.Entry<String, BackendModel> model : models.entrySet()) {
        out.writeUTF(model.getKey());
        BackendModel saved = model.getValue().isSound() ? model.getValue() : new BackendModel();
        for (double number : saved.numbers()) {
          out.writeFloat((float) number);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Map<String, BackendModel> fromBytes(byte[] bytes) {
    Map<String, BackendModel> models = new TreeMap<>();
    try (var in = new DataInputStream(new ByteArrayInputStream(bytes))) {
      int version = in.readUnsignedByte();
      if (version != VERSION) {
        throw new IllegalArgumentException(
            "the learned state is in format " + version + ", and this build reads " + VERSION);
      }
      for (int left = in.readUnsignedShort(); left > 0; left--) {
        models.put(in.readUTF(), read(in));
      }
      if (in.available() > 0) {
        throw new IllegalArgumentException(in.available() + " bytes follow the learned state");
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("the learned state is cut short or damaged", e);
    }
    return models;
  }

  private static BackendModel read(DataInputStream in) throws IOException {
    double[] numbers = new double[NUMBERS];
    for (int i = 0; i < NUMBERS; i++) {
      numbers[i] = in.readFloat();
      if (!Inheritable.isSound(numbers[i])) {
        throw new IllegalArgumentException("the learned state holds the number " + numbers[i]);
      }
    }
    PrimitiveIterator.OfDouble next = Arrays.stream(numbers).iterator();
    var model = new BackendModel();
    model.exchange(unused -> next.nextDouble());
    return model;
  }
}
