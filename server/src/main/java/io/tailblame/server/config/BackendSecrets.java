package io.tailblame.server.config;

import java.util.List;
import java.util.stream.IntStream;

/** The fields of one backend that its types have read as secrets. */
public final class BackendSecrets {
  private final List<Field> fields;

  BackendSecrets(Field backend) {
    fields = backend.leaves().filter(Field::isSecret).toList();
  }

  /** Returns the text of those that may select the backend's data. */
  public List<String> inDataset() {
    return fields.stream().filter(Field::isSecretInDataset).map(Field::secretAsWritten).toList();
  }

  /**
   * Gives the source and feed that were opened with these the secrets of an edit, which must have
   * changed nothing else of them. Returns whether any secret is new.
   */
  public boolean follow(BackendSecrets edited) {
    boolean changed = !texts().equals(edited.texts());
    IntStream.range(0, fields.size())
        .forEach(i -> fields.get(i).secretText().follow(edited.fields.get(i).secretText()));
    return changed;
  }

  private List<String> texts() {
    return fields.stream().map(field -> field.secret().get()).toList();
  }
}
