package io.epochstream.testkit.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.epochstream.testsupport.simulation.Scheduler;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/**
 * The events of one simulation, in virtual time. While open, it also takes over the log output of
 * its thread. A logged exception fails the run, because a library may have swallowed it.
 */
final class Trace implements AutoCloseable {
  private static final ThreadLocal<Trace> CURRENT = new ThreadLocal<>();

  static {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new LogInterceptor());
  }

  private final Scheduler scheduler;
  private final @Nullable Consumer<String> output;
  private final Multiset<String> eventCounts = TreeMultiset.create();

  Trace(Scheduler scheduler, @Nullable Consumer<String> output) {
    this.scheduler = scheduler;
    this.output = output;
    CURRENT.set(this);
  }

  void printEvent(Object event) {
    if (output != null) {
      output.accept(
          String.format(
              Locale.ROOT,
              "%10.6f %-8s %s",
              scheduler.getNowNanos() / 1e9,
              scheduler.getRunningHost(),
              event));
    }
  }

  /** Counts an event, to show which situations the seeds reach. */
  void countEvent(String name, int count) {
    eventCounts.add(name, count);
  }

  ImmutableMultiset<String> getEventCounts() {
    return ImmutableMultiset.copyOf(eventCounts);
  }

  @Override
  public void close() {
    CURRENT.remove();
  }

  private static final class LogInterceptor extends TurboFilter {
    @Override
    public FilterReply decide(
        @Nullable Marker marker,
        Logger logger,
        Level level,
        @Nullable String format,
        Object @Nullable [] arguments,
        @Nullable Throwable throwable) {
      Trace trace = CURRENT.get();
      if (trace == null) {
        return FilterReply.NEUTRAL;
      }
      boolean ownLogger = logger.getName().startsWith("io.epochstream.");
      if (format != null && level.isGreaterOrEqual(ownLogger ? Level.INFO : Level.ERROR)) {
        FormattingTuple message = MessageFormatter.arrayFormat(format, arguments);
        trace.printEvent(level + " " + message.getMessage());
        if (ownLogger) {
          trace.countEvent("log: " + format, 1);
        }
        Throwable cause = throwable != null ? throwable : message.getThrowable();
        if (cause != null) {
          // Thrown from a separate event, which no catch block of the caller encloses.
          trace.scheduler.schedule(
              0,
              () -> {
                throw new IllegalStateException("exception logged: " + message.getMessage(), cause);
              });
        }
      }
      return FilterReply.DENY;
    }
  }
}
