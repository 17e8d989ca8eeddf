package io.tailblame.sources.support.sql;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.FeedPlugin;
import io.tailblame.plugin.Setting;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Reads the {@code feed} section of any database's change table. */
public abstract class ChangeTablePlugin implements FeedPlugin {
  private final String exampleUrl;
  private final UnaryOperator<String> nameCheck;
  private final BiFunction<String, String, ChangeTable> byUrlAndName;

  protected ChangeTablePlugin(
      String exampleUrl,
      UnaryOperator<String> nameCheck,
      BiFunction<String, String, ChangeTable> byUrlAndName) {
    this.exampleUrl = exampleUrl;
    this.nameCheck = nameCheck;
    this.byUrlAndName = byUrlAndName;
  }

  @Override
  public final ConfiguredFeed configure(Setting feed) {
    ChangeTable changes = read(feed);
    feed.find("password").ifPresent(password -> changes.password(password.secret()));
    return feedOf(changes);
  }

  @Override
  public final String setupSql(Setting feed) {
    var unused = feed.get("password"); // Whoever makes the table need not have it.
    return read(feed).sql();
  }

  private ChangeTable read(Setting feed) {
    String name = feed.get("table").parse(nameCheck);
    ChangeTable changes =
        feed.get("url").parseSecret(url -> byUrlAndName.apply(url, name), exampleUrl);
    return watching(changes.user(feed.get("user").text()), feed.get("watch"));
  }

  static ChangeTable watching(ChangeTable changes, Setting watch) {
    watch.entries().forEach((table, key) -> key.parse(text -> changes.watch(table, text)));
    return changes;
  }

  static ConfiguredFeed feedOf(ChangeTable changes) {
    return new ConfiguredFeed(
        changes.dataset(),
        /* needsRelay= */ false,
        context -> context.own(changes.openFeed()),
        /* growsUnread= */ true);
  }
}
