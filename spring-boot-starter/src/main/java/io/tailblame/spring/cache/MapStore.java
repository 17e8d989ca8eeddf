package io.tailblame.spring.cache;

import java.util.Collection;
import java.util.Enumeration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link ServedStore} as the class to which apps cast a {@code ConcurrentMapCache}'s store. */
@SuppressWarnings("serial")
final class MapStore extends ConcurrentHashMap<Object, Object> {
  final ServedStore store;

  MapStore(ServedStore store) {
    this.store = store;
  }

  @Override
  public @Nullable Object get(Object key) {
    return store.get(key);
  }

  @Override
  public Object getOrDefault(Object key, Object otherwise) {
    return store.getOrDefault(key, otherwise);
  }

  @Override
  public boolean containsKey(Object key) {
    return store.containsKey(key);
  }

  @Override
  public boolean containsValue(Object value) {
    return store.containsValue(value);
  }

  @Override
  public @Nullable Object put(Object key, Object value) {
    return store.put(key, value);
  }

  @Override
  public void putAll(Map<?, ?> entries) {
    store.putAll(entries);
  }

  @Override
  public @Nullable Object putIfAbsent(Object key, Object value) {
    return store.putIfAbsent(key, value);
  }

  @Override
  public @Nullable Object remove(Object key) {
    return store.remove(key);
  }

  @Override
  public boolean remove(Object key, Object expected) {
    return store.remove(key, expected);
  }

  @Override
  public @Nullable Object replace(Object key, Object value) {
    return store.replace(key, value);
  }

  @Override
  public boolean replace(Object key, Object expected, Object value) {
    return store.replace(key, expected, value);
  }

  @Override
  public @Nullable Object computeIfAbsent(Object key, Function<? super Object, ?> loader) {
    return store.computeIfAbsent(key, loader);
  }

  @Override
  public @Nullable Object computeIfPresent(
      Object key, BiFunction<? super Object, ? super Object, ?> change) {
    return store.computeIfPresent(key, change);
  }

  @Override
  public @Nullable Object compute(
      Object key, BiFunction<? super Object, ? super @Nullable Object, ?> change) {
    return store.compute(key, change);
  }

  @Override
  public @Nullable Object merge(
      Object key, Object value, BiFunction<? super Object, ? super Object, ?> change) {
    return store.merge(key, value, change);
  }

  @Override
  public void clear() {
    store.clear();
  }

  @Override
  public int size() {
    return store.size();
  }

  @Override
  public long mappingCount() {
    return store.size();
  }

  @Override
  public boolean isEmpty() {
    return store.isEmpty();
  }

  @Override
  public Set<Entry<Object, Object>> entrySet() {
    return store.entrySet();
  }

  @Override
  public Collection<Object> values() {
    return store.values();
  }

  /** An app whose own store is of another class never casts it to this one, but may list it. */
  private ConcurrentHashMap<Object, Object> list() {
    Map<Object, Object> listed = store.list();
    return listed instanceof ConcurrentHashMap<Object, Object> map
        ? map
        : new ConcurrentHashMap<>(listed);
  }

  /** No other class can stand for this view, so it is not known whether the app goes through it. */
  @Override
  public KeySetView<Object, Object> keySet() {
    return list().keySet();
  }

  @Override
  public Enumeration<Object> keys() {
    return list().keys();
  }

  @Override
  public Enumeration<Object> elements() {
    return list().elements();
  }

  @Override
  public void forEachValue(long parallelFrom, Consumer<? super Object> action) {
    list().forEachValue(parallelFrom, action);
  }

  @Override
  public void forEach(BiConsumer<? super Object, ? super Object> action) {
    list().forEach(action);
  }

  @Override
  public void forEach(long parallelFrom, BiConsumer<? super Object, ? super Object> action) {
    list().forEach(parallelFrom, action);
  }

  @Override
  public void forEachKey(long parallelFrom, Consumer<? super Object> action) {
    list().forEachKey(parallelFrom, action);
  }

  @Override
  public void forEachEntry(long parallelFrom, Consumer<? super Entry<Object, Object>> action) {
    list().forEachEntry(parallelFrom, action);
  }

  @Override
  public void replaceAll(BiFunction<? super Object, ? super Object, ?> change) {
    list().replaceAll(change);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }

  @Override
  public String toString() {
    return store.toString();
  }
}
