package io.tailblame.server.ask;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tailblame.cluster.ask.DropQuestion;
import io.tailblame.cluster.ask.Question;
import io.tailblame.source.Wildcards;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A question as it is posted to a controller. Each constructor throws {@link
 * IllegalArgumentException} with a reason for the operator. A field that is left out is null.
 */
public sealed interface Request {
  int MAX_NAME_BYTES = 255;

  /** Returns where on the controller's HTTP port it goes. */
  String path();

  Class<? extends Finding> findingType();

  record Drop(List<String> keys) implements Request {
    static final String PATH = "/drop";

    public Drop {
      if (keys == null || keys.isEmpty() || keys.size() > DropQuestion.MAX_KEYS) {
        throw new IllegalArgumentException(
            "give 1 to " + DropQuestion.MAX_KEYS + " keys at a time");
      }
      keys.forEach(Drop::check);
    }

    private static void check(@Nullable String text) {
      String given = requireNonNullElse(text, "");
      KeyName name = KeyName.parse(given);
      if (name.looksLikeGlob() && !KeyName.isQuoted(given)) {
        throw new IllegalArgumentException(
            ("nothing was dropped, since a star is no pattern. Give --backend %1$s for every key,"
                    + " '%1$s:{NAME}*' for a group, or '%2$s' for the key with that very name")
                .formatted(KeyName.harmless(name.backend()), name));
      }
    }

    @Override
    public String path() {
      return PATH;
    }

    @Override
    public Class<DropFinding> findingType() {
      return DropFinding.class;
    }
  }

  record Explain(String key) implements Request {
    static final String PATH = "/explain";

    public Explain {
      if (Wildcards.isWildcard(KeyName.parse(requireNonNullElse(key, "")).key())) {
        throw new IllegalArgumentException("that names a group of keys. Give one of them");
      }
    }

    @Override
    public String path() {
      return PATH;
    }

    @Override
    public Class<KeyFinding> findingType() {
      return KeyFinding.class;
    }
  }

  record Slow(@Nullable String backend, @Nullable String kind, @Nullable Integer limit)
      implements Request {
    static final String PATH = "/slow";

    public Slow {
      Stream.of(backend, kind).filter(Objects::nonNull).forEach(Request::checkName);
      checkLimit(limit);
    }

    int rows() {
      return requireNonNullElse(limit, 20);
    }

    @Override
    public String path() {
      return PATH;
    }

    @Override
    public Class<SlowFinding> findingType() {
      return SlowFinding.class;
    }
  }

  record Hot(@Nullable String backend, @Nullable Integer limit) implements Request {
    static final String PATH = "/hot";

    public Hot {
      Stream.ofNullable(backend).forEach(Request::checkName);
      checkLimit(limit);
    }

    int rows() {
      return requireNonNullElse(limit, 10);
    }

    @Override
    public String path() {
      return PATH;
    }

    @Override
    public Class<HotFinding> findingType() {
      return HotFinding.class;
    }
  }

  /** Asks about another fleet. What is left out stays as it is. */
  record Plan(@Nullable Integer servers, @Nullable Long cacheBytes) implements Request {
    static final String PATH = "/plan";

    public Plan {
      if ((servers != null && servers < 1) || (cacheBytes != null && cacheBytes < 1)) {
        throw new IllegalArgumentException("a fleet needs a server and a cache");
      }
    }

    @Override
    public String path() {
      return PATH;
    }

    @Override
    public Class<PlanFinding> findingType() {
      return PlanFinding.class;
    }
  }

  /** Returns the name of a backend or a kind of page, if it could be one. */
  static String checkName(String name) {
    if (name.isEmpty() || name.getBytes(UTF_8).length > MAX_NAME_BYTES || name.contains(":")) {
      throw new IllegalArgumentException(
          "the name of a backend or kind has 1 to " + MAX_NAME_BYTES + " bytes, and no colon");
    }
    return name;
  }

  private static void checkLimit(@Nullable Integer limit) {
    if (limit != null && (limit < 1 || limit > Question.MAX_ROWS)) {
      throw new IllegalArgumentException("the limit is a number from 1 to " + Question.MAX_ROWS);
    }
  }
}
