package io.epochstream.bench.backend.valkey;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Merges the consecutive unsent appends of each attempt into one, as epochstream's client does.
 * Confined to one event loop.
 */
final class AppendMerger {
  static final int MAX_MERGED_BYTES = 16 << 10;

  private final BiConsumer<Command.Append, Consumer<Response>> sender;

  /** In the order of their start times. */
  private final Map<String, HeldAppend> appendsByWriter = new LinkedHashMap<>();

  private static final class HeldAppend {
    final Command.Append first;
    final Consumer<Response> callback;
    final long startNanos;
    final List<RecordBatch> batches = new ArrayList<>();
    long endSequence;
    int sizeBytes;

    HeldAppend(Command.Append first, Consumer<Response> callback, long startNanos) {
      this.first = first;
      this.callback = callback;
      this.startNanos = startNanos;
      endSequence = first.sequence();
    }
  }

  AppendMerger(BiConsumer<Command.Append, Consumer<Response>> sender) {
    this.sender = sender;
  }

  /** Holds {@code append}. The appends that are merged share one call of their {@code callback}. */
  void addAppend(Command.Append append, Consumer<Response> callback, long nowNanos) {
    String writer = append.attempt().writer();
    RecordBatch records = append.records();
    HeldAppend held = appendsByWriter.get(writer);
    if (held == null
        || !held.callback.equals(callback)
        || held.endSequence != append.sequence()
        || held.sizeBytes + records.getSizeBytes() > MAX_MERGED_BYTES) {
      releaseAppend(writer);
      held = new HeldAppend(append, callback, nowNanos);
      appendsByWriter.put(writer, held);
    }
    held.batches.add(records);
    held.endSequence += records.getRecordCount();
    held.sizeBytes += records.getSizeBytes();
  }

  /** Sends the held append of {@code writer}, if there is one. */
  void releaseAppend(String writer) {
    HeldAppend held = appendsByWriter.remove(writer);
    if (held != null) {
      sendAppend(held);
    }
  }

  /** Sends the appends whose first record was added at or before {@code nanos}. */
  void releaseAppendsStartedBy(long nanos) {
    for (Iterator<HeldAppend> appends = appendsByWriter.values().iterator(); appends.hasNext(); ) {
      HeldAppend held = appends.next();
      if (held.startNanos > nanos) {
        return;
      }
      appends.remove();
      sendAppend(held);
    }
  }

  boolean isEmpty() {
    return appendsByWriter.isEmpty();
  }

  private void sendAppend(HeldAppend held) {
    sender.accept(
        new Command.Append(
            held.first.attempt(), held.first.sequence(), RecordBatch.concat(held.batches)),
        held.callback);
  }
}
