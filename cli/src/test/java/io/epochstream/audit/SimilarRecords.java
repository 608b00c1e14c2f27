package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;

/**
 * Commits records that share prefixes of every length with their predecessors, which nodes omit
 * from their storage. Resends, reads and trims start at arbitrary records of an append. The records
 * are not unique, so reads are compared with a list instead of a {@link Transcript}.
 */
final class SimilarRecords {
  /** Lengths near the limits of an omitted prefix, of a varint's bytes and of a chunk. */
  private static final int[] BOUNDARY_LENGTHS = {
    4, 8, 16, 16, 64, 127, 127, 254, 254, 16_383, 65_535
  };

  private final HttpApi api;
  private final String stream;
  private final Random random;
  private final List<String> committedRecords = new ArrayList<>();
  private String previousRecord = "";
  private int firstOffset;

  SimilarRecords(HttpApi api, String stream) {
    this.api = api;
    this.stream = stream;
    random = new Random(stream.hashCode());
  }

  /** Returns the number of committed records. */
  int runUntil(BooleanSupplier isStopped) throws InterruptedException {
    for (int task = 1; !isStopped.getAsBoolean(); task++) {
      int startOffset = committedRecords.size();
      commitTask(task);
      checkPage(random.nextInt(startOffset, committedRecords.size()));
      firstOffset += random.nextInt(2);
      api.send(
              "POST",
              "/v1/streams/trim",
              Json.toTree(Map.of("stream", stream, "offset", firstOffset)).toString())
          .requireSuccess();
      checkPage(
          random.nextBoolean()
              ? firstOffset
              : random.nextInt(firstOffset, committedRecords.size()));
      Thread.sleep(200);
    }
    assertThat(Transcript.abbreviateRecords(api.readRecords(stream)))
        .isEqualTo(committedRecords.subList(firstOffset, committedRecords.size()));
    return committedRecords.size();
  }

  private void commitTask(int task) {
    AttemptClient client =
        new AttemptClient(
            api, new Transcript(), new Attempt(stream, "workflow", 0, task, 1, "similar"));
    client.open().requireSuccess();
    List<String> records = new ArrayList<>();
    for (int appendCount = 1 + random.nextInt(3); appendCount > 0; appendCount--) {
      int firstSequence = random.nextInt(records.size() + 1);
      for (int recordCount = 2 + random.nextInt(12); recordCount > 0; recordCount--) {
        records.add(createRecord());
      }
      client.append(firstSequence, records.subList(firstSequence, records.size())).requireSuccess();
    }
    client.prepare(records.size()).requireSuccess();
    assertThat(client.commit().requireSuccess().getField("offset").asInt())
        .isEqualTo(committedRecords.size());
    committedRecords.addAll(Transcript.abbreviateRecords(records));
  }

  private String createRecord() {
    int length = drawLength();
    StringBuilder record = new StringBuilder(previousRecord);
    record.setLength(Math.min(record.length(), Math.min(length, drawLength())));
    random.ints(length - record.length(), 'a', 'z' + 1).forEach(record::appendCodePoint);
    previousRecord = record.toString();
    return previousRecord;
  }

  private int drawLength() {
    return BOUNDARY_LENGTHS[random.nextInt(BOUNDARY_LENGTHS.length)] + random.nextInt(-4, 3);
  }

  private void checkPage(int offset) {
    Reply page =
        api.get("/v1/stream/" + stream + "?offset=" + api.createOffsetToken(stream, offset));
    List<String> records = Json.toStrings(Json.parse(page.requireSuccess().body()));
    assertThat(Transcript.abbreviateRecords(records))
        .as("%s from offset %d", stream, offset)
        .isNotEmpty()
        .isEqualTo(committedRecords.subList(offset, offset + records.size()));
  }
}
