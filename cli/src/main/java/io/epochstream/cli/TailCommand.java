package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Follows one stream. */
@Command(
    name = "tail",
    description = "Print a stream's records, one per line, until its end marker.")
final class TailCommand implements Runnable {
  @Mixin ClientOptions options = new ClientOptions();

  @Parameters(paramLabel = "NAME", description = "The stream, which need not exist yet.")
  String stream = "";

  @Option(
      names = "--provisional",
      description = "Also print uncommitted records, commits and withdrawals.")
  boolean provisional;

  @Option(names = "--now", description = "Start at the tail, not at the first record.")
  boolean fromTail;

  @Option(names = "--no-follow", description = "Stop at the current tail.")
  boolean stopsAtTail;

  private @Nullable ContentKind contentKind;

  @Override
  public void run() {
    try (EpochStreamClient client = options.createClient();
        StreamReader reader =
            client.openReader(
                stream,
                provisional ? TailView.PROVISIONAL : TailView.COMMITTED,
                fromTail ? TailPosition.NOW : TailPosition.START)) {
      while (reader.hasNext()) {
        TailEvent event = reader.next();
        if (!(event instanceof TailEvent.CaughtUp)) {
          printEvent(client, event);
        } else if (stopsAtTail) {
          return;
        }
      }
    }
  }

  private void printEvent(EpochStreamClient client, TailEvent event) {
    String eventName = event.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    ObjectNode fields = OutputOptions.MAPPER.<ObjectNode>valueToTree(event).put("event", eventName);
    if (event instanceof TailEvent.Records committed) {
      printRecords(fields, "", formatRecords(client, committed.records()));
    } else if (event instanceof TailEvent.Provisional staged) {
      printRecords(
          fields,
          "provisional " + staged.producer() + " " + staged.epoch() + " ",
          formatRecords(client, staged.records()));
    } else if (provisional || options.json) {
      options.printResult(
          fields, eventName + " " + fields.deepCopy().without(List.of("event", "stream")));
    }
  }

  private void printRecords(ObjectNode fields, String prefix, List<String> records) {
    if (!options.json) {
      records.forEach(record -> options.printResult(record, prefix + record));
      return;
    }
    ArrayNode values = fields.putArray("records");
    for (String record : records) {
      if (contentKind == ContentKind.JSON) {
        values.addRawValue(new RawValue(record.replaceAll("[\\r\\n]", " ")));
      } else {
        values.add(record);
      }
    }
    options.printResult(fields, "");
  }

  /** Returns binary records in base64 and all others as text, as {@code /v1/events} does. */
  private List<String> formatRecords(EpochStreamClient client, RecordBatch records) {
    if (contentKind == null) {
      contentKind = ContentKind.of(client.getAdmin().describeStream(stream).join().contentType());
    }
    return records.toList().stream()
        .map(
            record ->
                contentKind == ContentKind.BINARY
                    ? Base64.getEncoder().encodeToString(record)
                    : new String(record, UTF_8))
        .toList();
  }
}
