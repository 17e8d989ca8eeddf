package io.tailblame.audit.trial;

/** The fleet reads the primary's table itself. */
record TableReads(SqlPair database) implements Piece {
  @Override
  public String setting() {
    return setting("");
  }

  String setting(String moreFields) {
    return "type: %s\nsource: {%s, table: items, key: id, column: body%s}"
        .formatted(database.primary.type(), database.login(), moreFields);
  }
}
