package io.epochstream.temporal;

import io.temporal.activity.ActivityExecutionContext;
import io.temporal.api.common.v1.Payload;
import io.temporal.client.ActivityCanceledException;
import io.temporal.client.ActivityCompletionException;
import io.temporal.client.ActivityCompletionFailureException;
import io.temporal.common.CancellationToken;
import io.temporal.common.converter.DataConverter;
import io.temporal.common.converter.DataConverterException;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.common.converter.RawValue;
import io.temporal.common.interceptors.ActivityExecutionContextBase;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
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

  /** Whether the SDK has the activity's own object, which it may encode after further changes. */
  private volatile boolean sharesDetails;

  private volatile @Nullable Object lastDetails;

  private volatile boolean hasHeartbeat;

  private volatile boolean usesCancellationToken;
  private volatile @Nullable ActivityCompletionException interruption;

  WritingActivityContext(ActivityExecutionContext next) {
    super(next);
  }

  void markWritten() {
    hasWritten = true;
    if (sharesDetails) {
      try {
        super.heartbeat(null);
      } catch (ActivityCompletionException e) {
        LOG.debug("The activity's next heartbeat repeats this exception", e);
      }
    }
  }

  @Override
  public <V> void heartbeat(@Nullable V details) {
    lastDetails = details;
    hasHeartbeat = true;
    Object sentDetails = selectDetails(details);
    try {
      super.heartbeat(sentDetails);
    } catch (ActivityCompletionException e) {
      noteException(e);
      throw e;
    }
  }

  @Override
  public <V> Optional<V> getHeartbeatDetails(Class<V> detailsClass) {
    return getHeartbeatDetails(detailsClass, detailsClass);
  }

  /**
   * Like the SDK, it returns the object of this attempt's last heartbeat, and not what was sent.
   */
  @Override
  @SuppressWarnings("unchecked")
  public <V> Optional<V> getHeartbeatDetails(Class<V> detailsClass, Type detailsType) {
    return hasHeartbeat
        ? Optional.ofNullable((V) lastDetails)
        : getLastHeartbeatDetails(detailsClass, detailsType);
  }

  @Override
  public CancellationToken<ActivityCanceledException> getCancellationToken() {
    usesCancellationToken = true;
    return super.getCancellationToken();
  }

  /** The SDK also reports its own heartbeat timeout as a cancellation, but with a cause. */
  private void noteException(ActivityCompletionException e) {
    if (!(e instanceof ActivityCompletionFailureException)) {
      interruption = e instanceof ActivityCanceledException && e.getCause() == null ? null : e;
    }
  }

  private @Nullable Object selectDetails(@Nullable Object details) {
    if (hasWritten) {
      try {
        return HeartbeatCheckpoints.isCheckpoint(details) ? details : detailsBeforeWrite.get();
      } catch (DataConverterException e) {
        LOG.debug("The details of the previous attempt cannot be read", e);
        return null;
      }
    }
    Optional<Object> copy =
        Optional.ofNullable(details).flatMap(WritingActivityContext::copyDetails);
    detailsBeforeWrite = () -> copy.orElse(null);
    sharesDetails = details != null && copy.isEmpty();
    return copy.orElse(details);
  }

  /** The activity may change {@code details} later. Returns empty if a copy would differ. */
  private static Optional<Object> copyDetails(Object details) {
    if (details instanceof String || details instanceof Integer || details instanceof Long) {
      return Optional.of(details);
    }
    DataConverter converter = DefaultDataConverter.STANDARD_INSTANCE;
    Class<?> type =
        details instanceof Map || details instanceof Collection ? Object.class : details.getClass();
    try {
      Optional<Payload> payload = converter.toPayload(details);
      return Optional.<Object>ofNullable(converter.fromPayload(payload.orElseThrow(), type, type))
          .filter(copy -> converter.toPayload(copy).equals(payload));
    } catch (DataConverterException e) {
      LOG.debug("The heartbeat details cannot be copied, so none follow a write", e);
      return Optional.empty();
    }
  }

  /**
   * Throws if the activity was told to stop without a cancel request, as at the worker's shutdown.
   * Its output may then be partial.
   */
  void checkNotInterrupted() {
    if (usesCancellationToken && interruption == null) {
      try {
        super.getCancellationToken().throwIfCancellationRequested();
      } catch (ActivityCanceledException e) {
        noteException(e);
      }
    }
    ActivityCompletionException failure = interruption;
    if (failure != null) {
      throw failure;
    }
  }
}
