package io.tailblame.lab.traffic;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Predicate;

/** A file of JSON objects, one after another. For one thread at a time. */
public final class JsonLines {
  private static final ObjectMapper JSON =
      new ObjectMapper(
              JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final Path file;
  private int line;

  public JsonLines(Path file) {
    this.file = file;
  }

  /** Gives each object to the reader, until that returns false. Returns whether it took all. */
  public boolean readWhile(Predicate<JsonNode> reader) {
    try (InputStream in = Files.newInputStream(file);
        JsonParser parser = JSON.createParser(in)) {
      while (parser.nextToken() != null) {
        line = parser.currentTokenLocation().getLineNr();
        if (!parser.isExpectedStartObjectToken()) {
          throw error("expected one JSON object on each line, with no array around them");
        }
        if (!reader.test(JSON.readTree(parser))) {
          return false;
        }
      }
      return true;
    } catch (JsonProcessingException e) {
      line = e.getLocation() == null ? line : e.getLocation().getLineNr();
      throw error("this is not valid JSON in UTF-8: " + e.getOriginalMessage());
    } catch (NumberFormatException e) {
      throw error("a number's exponent is out of range");
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": there is no such file");
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot read it (" + e + ")");
    }
  }

  /** Returns an error about the object that is being read. */
  public ConfigException error(String problem) {
    return new ConfigException(file + ":" + line + ": " + problem);
  }
}
