package io.tailblame.sources.templates;

/**
 * What a reply shows of the keys that it lacks.
 *
 * @param asked how many keys the request had
 * @param items how many of them got an item or a null
 * @param foundAny whether any of them got a value
 */
record BatchReply(int asked, int items, boolean foundAny, ReplySigns signs) {}
