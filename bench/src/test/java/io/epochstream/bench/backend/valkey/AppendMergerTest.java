package io.epochstream.bench.backend.valkey;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AppendMergerTest {
  private final List<Command.Append> sent = new ArrayList<>();
  private final AppendMerger merger = new AppendMerger((append, callback) -> sent.add(append));

  @Test
  void mergesEachAttemptsRecordsAndReleasesThemByAge() {
    addAppends(createAppend("a", 0, "1"), createAppend("b", 0, "2"), createAppend("a", 1, "3"));
    merger.releaseAppendsStartedBy(0);
    assertThat(sent).containsExactly(createAppend("a", 0, "1", "3"));
    merger.releaseAppend("b");
    assertThat(sent).endsWith(createAppend("b", 0, "2"));
    assertThat(merger.isEmpty()).isTrue();
  }

  @Test
  void duplicateOrOversizedAppendIsSentSeparatelyAndInOrder() {
    Command.Append[] appends = {
      createAppend("a", 0, "1"),
      createAppend("a", 0, "1"),
      createAppend("a", 1, "x".repeat(AppendMerger.MAX_MERGED_BYTES))
    };
    addAppends(appends);
    merger.releaseAppend("a");
    assertThat(sent).containsExactly(appends);
  }

  /** Adds each append with its index as the time. */
  private void addAppends(Command.Append... appends) {
    Consumer<Response> callback = response -> {};
    for (int i = 0; i < appends.length; i++) {
      merger.addAppend(appends[i], callback, i);
    }
  }

  private static Command.Append createAppend(String writer, long sequence, String... records) {
    return new Command.Append(
        new AttemptId("stream", AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 1), writer),
        sequence,
        RecordBatch.ofStrings(records));
  }
}
