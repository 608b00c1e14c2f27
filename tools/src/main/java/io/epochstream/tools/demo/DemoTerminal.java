package io.epochstream.tools.demo;

import com.google.common.base.CharMatcher;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.testkit.history.Payloads;
import java.io.PrintWriter;
import java.util.Optional;

/**
 * Shows the provisional view of a stream with one running attempt at a time, as a chat page would.
 * With ANSI output the answer's line is redrawn as its state changes. Without, text is only added.
 * Thread-safe.
 */
final class DemoTerminal {
  private static final String CLEAR_LINE = "\r\033[2K";
  private static final String BOLD = "1";
  private static final String FAINT = "2";
  private static final String RED = "31";
  private static final String RED_STRIKETHROUGH = "31;9";
  private static final String GREEN = "32";
  private static final String YELLOW = "33";

  private final PrintWriter output;
  private final boolean ansi;
  private String label = "";
  private String answer = "";

  DemoTerminal(PrintWriter output, boolean ansi) {
    this.output = output;
    this.ansi = ansi;
  }

  void printHeading(String text) {
    printLine("\n" + applyStyle(BOLD, text));
  }

  void printNote(String text) {
    printLine("  " + applyStyle(YELLOW, "! " + text));
  }

  /** Prints {@code text}, and then repeats the unfinished answer, if there is one. */
  synchronized void printLine(String text) {
    leaveAnswerLine();
    output.println(text);
    if (!answer.isEmpty()) {
      output.print(applyStyle(FAINT, label + answer));
    }
    output.flush();
  }

  synchronized void showEvent(TailEvent event) {
    if (event instanceof TailEvent.Provisional staged) {
      String text = decodeText(staged.records());
      label = formatLabel(staged.epoch());
      output.print(applyStyle(FAINT, answer.isEmpty() ? label + text : text));
      answer += text;
    } else if (event instanceof TailEvent.Commit commit) {
      showCommit(commit.offset(), commit.recordCount());
    } else if (event instanceof TailEvent.Records records) {
      leaveAnswerLine();
      label = formatLabel(records.epoch());
      answer = decodeText(records.records());
      output.print(label + answer);
      showCommit(records.offset(), records.records().getRecordCount());
    } else if (event instanceof TailEvent.Withdraw) {
      finishAnswer(applyStyle(RED_STRIKETHROUGH, answer), applyStyle(RED, "[withdrawn]"));
    } else if (event instanceof TailEvent.Reset) {
      leaveAnswerLine();
      answer = "";
    } else if (event instanceof TailEvent.End end) {
      printLine("  " + applyStyle(GREEN, "[end of stream at offset " + end.offset() + "]"));
    }
    output.flush();
  }

  private void showCommit(long offset, long recordCount) {
    finishAnswer(
        answer, applyStyle(GREEN, "[committed %d-%d]".formatted(offset, offset + recordCount - 1)));
  }

  private void finishAnswer(String styledAnswer, String status) {
    output.println(ansi ? CLEAR_LINE + applyStyle(FAINT, label) + styledAnswer + status : status);
    answer = "";
  }

  private void leaveAnswerLine() {
    if (!answer.isEmpty()) {
      output.print(ansi ? CLEAR_LINE : "...\n");
    }
  }

  private String applyStyle(String style, String text) {
    return ansi ? "\033[" + style + "m" + text + "\033[0m" : text;
  }

  private static String formatLabel(Epoch epoch) {
    return "  %-11s".formatted(epoch);
  }

  private static String decodeText(RecordBatch records) {
    StringBuilder text = new StringBuilder();
    records
        .toList()
        .forEach(
            record ->
                text.append(Optional.ofNullable(Payloads.decodeText(record)).orElse("<corrupt> ")));
    return CharMatcher.javaIsoControl().replaceFrom(text, '?');
  }
}
