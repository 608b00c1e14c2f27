package io.epochstream.gateway.http.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A mutated offset token or event id is refused, or names a position that can be encoded again. */
class PositionParserFuzzTest {
  private static final int ITERATION_COUNT = 100_000;
  private static final String ALPHABET = "0199zZ_.~!-+ \n\0٣";
  private final Random random = new Random(1);

  @Test
  void mutatedOffsetTokens() {
    fuzzParser(
        TextValues.formatOffset(17, 4711),
        text -> {
          TailPosition position = TextValues.parseOffset(text);
          assertThat(TextValues.formatOffset(position.incarnation(), position.offset()))
              .isEqualTo(text);
        });
  }

  @Test
  void mutatedEventIds() {
    EventId id = new EventId(List.of("a"));
    id.setEntry(0, new TailPosition(1L << 60, 1L << 59), true);
    fuzzParser(
        id.getText(),
        text -> {
          EventId.Entry entry = id.parseEntries(text).get(0);
          assertThat(entry.position().offset()).isNotNegative();
          id.setEntry(0, entry.position(), entry.ended());
          assertThat(id.parseEntries(id.getText())).containsExactly(entry);
        });
  }

  private void fuzzParser(String validText, Consumer<String> parser) {
    int refusalCount = 0;
    for (int i = 0; i < ITERATION_COUNT; i++) {
      StringBuilder text = new StringBuilder(validText);
      for (int edits = random.nextInt(3); edits >= 0; edits--) {
        int index = random.nextInt(text.length());
        int character = random.nextInt(ALPHABET.length());
        text.replace(
            index,
            index + random.nextInt(2),
            ALPHABET.substring(character, character + random.nextInt(2)));
      }
      try {
        parser.accept(text.toString());
      } catch (RefusalException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, ITERATION_COUNT - 1);
  }
}
