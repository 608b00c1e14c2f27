package io.epochstream.temporal;

import io.temporal.activity.ActivityExecutionContext;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptorBase;
import io.temporal.common.interceptors.Header;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outermost interceptor of one activity attempt. It passes the plugin's header entry of a local
 * activity directly to {@link ActivityInterceptor}. Other interceptors have not seen that entry in
 * the workflow, so one that decodes headers must not receive it.
 */
final class LocalHeaderInterceptor extends ActivityInboundCallsInterceptorBase {
  /**
   * Set during {@link #init}, because an interceptor may continue {@link #execute} on any thread.
   */
  private static final ThreadLocal<LocalHeaderInterceptor> CURRENT_INSTANCE = new ThreadLocal<>();

  private @Nullable Consumer<Header> headerListener;

  LocalHeaderInterceptor(ActivityInboundCallsInterceptor next) {
    super(next);
  }

  /** Has no effect outside {@link #init}. The entry then stays in the header. */
  static void setHeaderListener(Consumer<Header> listener) {
    LocalHeaderInterceptor instance = CURRENT_INSTANCE.get();
    if (instance != null) {
      instance.headerListener = listener;
    }
  }

  @Override
  public void init(ActivityExecutionContext context) {
    CURRENT_INSTANCE.set(this);
    try {
      super.init(context);
    } finally {
      CURRENT_INSTANCE.remove();
    }
  }

  @Override
  public ActivityOutput execute(ActivityInput input) {
    Header header = input.getHeader();
    if (headerListener == null
        || !header.getValues().containsKey(OutputRegistry.LOCAL_HEADER_NAME)) {
      return super.execute(input);
    }
    headerListener.accept(header);
    Header copy = new HeaderCopy(header);
    copy.getValues().remove(OutputRegistry.LOCAL_HEADER_NAME);
    return super.execute(new ActivityInput(copy, input.getArguments()));
  }
}
