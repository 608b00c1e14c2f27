package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What one client sent to one incarnation of a plain stream, one request at a time, and which of it
 * was acknowledged. All records are distinct.
 */
final class PlainIncarnation {
  private final List<String> acknowledgedRecords = new ArrayList<>();
  private final Set<String> uncertainRecords = new HashSet<>();

  void addAcknowledged(String record) {
    acknowledgedRecords.add(record);
  }

  /** Adds a record that got {@code UNAVAILABLE}, and may be stored once, at any later offset. */
  void addUncertain(String record) {
    uncertainRecords.add(record);
  }

  /** Fails unless {@code records} is a valid content of the incarnation. */
  void checkContent(List<String> records) {
    assertThat(records)
        .doesNotHaveDuplicates()
        .filteredOn(record -> !uncertainRecords.contains(record))
        .isEqualTo(acknowledgedRecords);
  }
}
