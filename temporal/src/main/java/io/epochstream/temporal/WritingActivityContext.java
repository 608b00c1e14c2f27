package io.epochstream.temporal;

import io.temporal.activity.ActivityExecutionContext;
import io.temporal.api.common.v1.Payload;
import io.temporal.client.ActivityCanceledException;
import io.temporal.client.ActivityCompletionException;
import io.temporal.client.ActivityCompletionFailureException;
import io.temporal.common.converter.DataConverter;
import io.temporal.common.converter.DataConverterException;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.common.converter.RawValue;
import io.temporal.common.interceptors.ActivityExecutionContextBase;
import java.util.Collection;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an attempt's heartbeats from leading to incomplete output. Thread-safe.
 *
 * <p>A retry starts without records, so it must not resume from details that follow a write, unless
 * they are a checkpoint. Such a heartbeat repeats the last details before the first write instead,
 * as they were then.
 */
final class WritingActivityContext extends ActivityExecutionContextBase {
  private static final Logger LOG = LoggerFactory.getLogger(WritingActivityContext.class);

  private volatile boolean hasWritten;

  /** Until the first heartbeat, it returns the details of the previous attempt. */
  private volatile Supplier<@Nullable Object> detailsBeforeWrite =
      () -> getLastHeartbeatDetails(RawValue.class).orElse(null);

  private volatile @Nullable ActivityCompletionException interruption;

  WritingActivityContext(ActivityExecutionContext next) {
    super(next);
  }

  void markWritten() {
    hasWritten = true;
  }

  @Override
  public <V> void heartbeat(@Nullable V details) {
    Object sentDetails = selectDetails(details);
    try {
      super.heartbeat(sentDetails);
    } catch (ActivityCompletionException e) {
      if (!(e instanceof ActivityCompletionFailureException)) {
        interruption = e instanceof ActivityCanceledException ? null : e;
      }
      throw e;
    }
  }

  private @Nullable Object selectDetails(@Nullable Object details) {
    try {
      if (!hasWritten) {
        detailsBeforeWrite = () -> null;
        detailsBeforeWrite = createCopier(details);
      } else if (!HeartbeatCheckpoints.isCheckpoint(details)) {
        return detailsBeforeWrite.get();
      }
    } catch (DataConverterException e) {
      LOG.debug("The heartbeat details cannot be copied, so none follow a write", e);
      return hasWritten ? null : details;
    }
    return details;
  }

  /** The activity may change {@code details} later. */
  private static Supplier<@Nullable Object> createCopier(@Nullable Object details) {
    if (details == null || details instanceof String || details instanceof Number) {
      return () -> details;
    }
    DataConverter converter = DefaultDataConverter.STANDARD_INSTANCE;
    Payload payload = converter.toPayload(details).orElseThrow();
    Class<?> type =
        details instanceof Map || details instanceof Collection ? Object.class : details.getClass();
    return () -> converter.fromPayload(payload, type, type);
  }

  /**
   * Throws if the last exception of a heartbeat told the activity to stop without a cancel request,
   * as at the worker's shutdown. Its output may then be partial.
   */
  void checkNotInterrupted() {
    ActivityCompletionException failure = interruption;
    if (failure != null) {
      throw failure;
    }
  }
}
