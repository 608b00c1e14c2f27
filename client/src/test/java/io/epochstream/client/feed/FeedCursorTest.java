package io.epochstream.client.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.StreamHash;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  private static final int SHARD_COUNT = 4096;

  @Test
  void cursorOfThousandsOfBusyShardsTakesUnderEightCharactersEach() {
    Random random = new Random(1);
    FeedCursor cursor = new FeedCursor();
    for (int index = 0; index < SHARD_COUNT; index++) {
      cursor.setPosition(
          new FeedPosition(
              StreamHash.END * index / SHARD_COUNT,
              StreamHash.END * (index + 1) / SHARD_COUNT,
              -7,
              1_000_000_000L + random.nextInt(100_000_000)));
    }
    cursor.setResumeHash(StreamHash.END / 2);

    String text = cursor.encode("chat/");

    assertThat(text.length()).isLessThan(8 * SHARD_COUNT);
    assertThat(FeedCursor.decode(text, "chat/").listPositions()).isEqualTo(cursor.listPositions());
  }

  @Test
  void changedCursorIsRefused() {
    FeedCursor cursor = new FeedCursor();
    cursor.setPosition(new FeedPosition(0, StreamHash.END, 5, 9));
    cursor.setPosition(new FeedPosition(100, 200, 6, 12));
    String text = cursor.encode("chat/");
    assertThat(FeedCursor.decode(text, "chat/").listPositions())
        .containsExactly(
            new FeedPosition(0, 100, 5, 9),
            new FeedPosition(100, 200, 6, 12),
            new FeedPosition(200, StreamHash.END, 5, 9));

    assertThatIllegalArgumentException().isThrownBy(() -> FeedCursor.decode(text, "chat"));
    for (int index = 0; index < text.length() - 1; index++) {
      String truncated = text.substring(0, index);
      String changed =
          truncated + (text.charAt(index) == 'A' ? 'B' : 'A') + text.substring(index + 1);
      assertThatIllegalArgumentException().isThrownBy(() -> FeedCursor.decode(truncated, "chat/"));
      assertThatIllegalArgumentException().isThrownBy(() -> FeedCursor.decode(changed, "chat/"));
    }
  }
}
