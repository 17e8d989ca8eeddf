package io.tailblame.internal.stats;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A state of a backend on one server that its operator should know of. Their order is part of the
 * report format.
 *
 * <p>To add one, put it last, and mark it with {@link BackendRecorder#begin} and {@link
 * BackendRecorder#end}. It is then in the metrics, in {@code status} and on the dashboard.
 */
public enum Condition {
  /** Its entries were lost together, and are being fetched again. */
  REFILLING("is refilling"),

  /** Spot checks found changes that its feed left out. */
  FEED_NOT_BELIEVED("has a feed that is not believed"),

  /** The server has joined its cell, and is taking its keys from those who hold them. */
  TAKING_OVER("is being taken over from peers"),

  /** The server is stopping, and is giving its entries to their next homes. */
  HANDING_OVER("is being handed over to peers"),
  /** Its owner has chosen a longer bound on staleness than the usual 2 s. */
  LONGER_BOUND("may be over 2 s stale"),

  /** Its feed is a change table, and is silent. */
  CHANGE_TABLE_GROWING("may have a growing change table"),

  /** Its values never change, so its feed has no age worth showing. */
  IMMUTABLE("is immutable"),

  /** Its feed is silent, and has said why. */
  FEED_FAILING("has a feed that fails"),

  /** Its server has no link with some servers that a controller hears. Only reports have it. */
  PEERS_UNREACHED("shares neither values nor drops with some peers"),

  /** Its feed comes from servers that stand in for the relays. */
  NO_RELAY("has its feed from stand-ins, and not from a relay"),

  /** Its server should read the feed to stand in for the relays, and cannot. */
  CANNOT_STAND_IN("has a stand-in for the relays that cannot read its feed"),

  /** Its fetches have a price, since it cannot serve them all. */
  OVERLOADED("seems overloaded"),

  /** Its server's disk is slow, damaged or cannot be written. */
  DISK_FAILING("loses hits to a failing disk"),

  /** Its server has peers and no disk, though the fleet file gives one. */
  NO_DISK("has no disk"),

  /** Its server has lately refused pages that name a kind which its fleet file lacks. */
  UNKNOWN_KIND("refuses pages");

  /** Those that raise a notice in their own words. */
  public static final List<Condition> NOTICED =
      Stream.of(values()).filter(each -> each != IMMUTABLE && each != OVERLOADED).toList();

  /** A longer reason is cut short. */
  static final int MAX_REASON_CHARS = 300;

  private final String phrase;

  Condition(String phrase) {
    this.phrase = phrase;
  }

  /** Returns whether it is the state of a whole server, which marks all its backends with it. */
  public boolean isOfServer() {
    return switch (this) {
      case PEERS_UNREACHED, DISK_FAILING, NO_DISK, UNKNOWN_KIND -> true;
      default -> false;
    };
  }

  /** Returns the words that follow the backend's or the server's name in a sentence. */
  public String phrase() {
    return phrase;
  }

  /** Returns its name in metrics and JSON, such as {@code refilling}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns its number in a report. */
  @SuppressWarnings("EnumOrdinal") // A change of order is a new report format.
  int index() {
    return ordinal();
  }
}
