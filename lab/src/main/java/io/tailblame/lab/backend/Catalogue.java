package io.tailblame.lab.backend;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/**
 * Makes up product records as JSON, the same ones every time. They have what makes real ones
 * compress: the same members in each, a few common brands and words among many rare ones, and
 * addresses that differ in a number. journal/json-content.md has their ratios beside real data's.
 *
 * <p>No string holds a comma or a brace, and nothing is nested. So a quote that follows a comma or
 * an opening brace always begins a member's name.
 */
final class Catalogue {
  private static final String CONSONANTS = "ttnnssrrhldcmfpgwybvk";
  private static final String VOWELS = "eeeaaooiiu";

  private final SplittableRandom random = new SplittableRandom(1);
  private final String[] words = new String[32_767];
  private final String[] brands = new String[900];
  private final String[] categories = new String[400];

  Catalogue() {
    Arrays.setAll(words, rank -> newWord(3 + random.nextInt(rank < 30 ? 2 : 8)));
    Arrays.setAll(brands, rank -> capitalised(newWord(4 + random.nextInt(6))));
    Arrays.setAll(categories, rank -> title(2) + " > " + title(2));
  }

  String nextRecord() {
    int sku = 1_000_000 + random.nextInt(9_000_000);
    String brand = pick(brands);
    return new StringJoiner(",", "{", "}")
        .add("\"sku\":" + sku)
        .add("\"type\":\"physical_product\",\"status\":\"published\"")
        .add("\"availability\":\"" + (random.nextInt(8) == 0 ? "out_of_stock" : "in_stock") + '"')
        .add("\"regular_price\":" + rank(2000) + ".99,\"currency\":\"USD\"")
        .add("\"brand\":\"" + brand + '"')
        .add("\"name\":\"" + brand + " - " + title(3 + random.nextInt(4)) + '"')
        .add("\"category\":\"" + pick(categories) + '"')
        .add("\"description\":\"" + sentence(10 + random.nextInt(8)) + '"')
        .add("\"features\":\"" + sentence(10 + random.nextInt(8)) + '"')
        .add("\"upc\":\"" + random.nextLong(100_000_000_000L, 1_000_000_000_000L) + '"')
        .add("\"image\":\"https://images.example.com/products/" + sku + "_large.jpg\"")
        .add("\"free_shipping\":" + random.nextBoolean())
        .add("\"rating\":" + random.nextInt(10, 51) / 10.0)
        .add("\"review_count\":" + rank(5000))
        .toString();
  }

  private String sentence(int count) {
    StringJoiner sentence = new StringJoiner(" ");
    for (int i = 0; i < count; i++) {
      sentence.add(pick(words));
    }
    return capitalised(sentence.toString());
  }

  private String title(int count) {
    StringJoiner title = new StringJoiner(" ");
    for (int i = 0; i < count; i++) {
      title.add(sentence(1));
    }
    return title.toString();
  }

  private String pick(String[] byRank) {
    return byRank[rank(byRank.length)];
  }

  /** Draws a rank from 0, with about the skew of Zipf's law. */
  private int rank(int count) {
    int octave = 1 << random.nextInt(Integer.SIZE - Integer.numberOfLeadingZeros(count));
    return (octave - 1 + random.nextInt(octave)) % count;
  }

  private String newWord(int length) {
    StringBuilder word = new StringBuilder();
    while (word.length() < length) {
      String letters = word.length() % 2 == 0 ? CONSONANTS : VOWELS;
      word.append(letters.charAt(random.nextInt(letters.length())));
    }
    return word.toString();
  }

  private static String capitalised(String text) {
    return Character.toUpperCase(text.charAt(0)) + text.substring(1);
  }
}
