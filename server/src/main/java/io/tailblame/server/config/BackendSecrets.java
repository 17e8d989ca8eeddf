package io.tailblame.server.config;

import java.util.List;
import java.util.stream.IntStream;

/** The fields of one backend that its types have read as secrets. */
public final class BackendSecrets {
  private final List<Field> fields;

  /** Where each is within the backend, whose own place in the file may change. */
  private final List<String> places;

  BackendSecrets(Field backend) {
    fields = backend.leaves().filter(Field::isSecret).toList();
    places =
        fields.stream()
            .map(field -> Field.fold(field.path().substring(backend.path().length())))
            .toList();
  }

  /** Returns whether it has a secret wherever the other has one. */
  public boolean covers(BackendSecrets other) {
    return places.containsAll(other.places);
  }

  /** Returns whether both have the same secrets in the same places. */
  public boolean areThoseOf(BackendSecrets other) {
    return places.equals(other.places) && texts().equals(other.texts());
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
