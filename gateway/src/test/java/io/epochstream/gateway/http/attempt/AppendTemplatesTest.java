package io.epochstream.gateway.http.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.runtime.MemoryAccount;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AppendTemplatesTest {
  private static final String LINE =
      """
      {"op":"append","stream":"é","epoch":[0,1,2],"writer":"w","reference":{"a":1},\
      "contentType":"application/json","sequence":10,"records":[{"a":[1,"]}"],"sequence":3},-2e1,"\\""]}""";

  @Test
  void mutatedLineHasTheCommandOfTheGeneralParserOrNone() {
    AppendTemplates templates = new AppendTemplates(MemoryAccount.UNLIMITED, 0);
    assertThat(parseLine(templates, LINE.getBytes(UTF_8))).isNotNull();
    SplittableRandom random = new SplittableRandom(1);
    String[] insertions = {"", " ", "0", ",", "\"", "\\", "]", "}", "[", "{", ",\"sequence\":1"};
    int parsedCount = 0;
    for (int round = 0; round < 50_000; round++) {
      StringBuilder line = new StringBuilder(LINE);
      for (int editCount = random.nextInt(1, 3); editCount > 0; editCount--) {
        int index = random.nextInt(line.length());
        line.replace(
            index, index + random.nextInt(3), insertions[random.nextInt(insertions.length)]);
      }
      byte[] bytes = line.toString().getBytes(UTF_8);
      Command append = parseLine(templates, bytes);
      if (append != null) {
        parsedCount++;
        assertThat(append).as("%s", line).isEqualTo(parseGenerally(bytes));
      }
    }
    assertThat(parsedCount).isGreaterThan(1000);
  }

  @Test
  void templatesStayWithinTheAccountAndExpire() {
    AtomicLong chargedBytes = new AtomicLong();
    MemoryAccount account =
        byteCount ->
            chargedBytes.get() + byteCount <= 10_000 && chargedBytes.addAndGet(byteCount) >= 0;
    AppendTemplates templates = new AppendTemplates(account, 0);
    for (int index = 0; index < 100; index++) {
      byte[] line = LINE.replace("é", "s" + index).getBytes(UTF_8);
      assertThat(parseLine(templates, line)).isEqualTo(parseGenerally(line));
    }
    assertThat(chargedBytes.get()).isBetween(9_000L, 10_000L);
    templates.removeIfExpired(TimeUnit.SECONDS.toNanos(10));
    assertThat(chargedBytes).hasValue(0);
  }

  private static Command parseGenerally(byte[] line) {
    return OperationTranscoder.parseCommand(OperationTranscoder.parseFields(line));
  }

  /** Parses {@code line} at the end of an array, behind another line. */
  private static @Nullable Command parseLine(AppendTemplates templates, byte[] line) {
    byte[] message = Arrays.copyOf("{}\n".getBytes(UTF_8), 3 + line.length);
    System.arraycopy(line, 0, message, 3, line.length);
    AppendTemplates.Template template = templates.findTemplate(message, 3, message.length);
    return template == null ? null : template.parseAppend(message, 3, message.length);
  }
}
