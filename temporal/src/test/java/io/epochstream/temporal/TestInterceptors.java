package io.epochstream.temporal;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedResponse;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Creates gRPC interceptors that replace messages. The TypeScript tests compile this file too. */
public final class TestInterceptors {
  private TestInterceptors() {}

  /** An exception from {@code rewriter} fails the call before its request is sent. */
  static <T> ClientInterceptor rewriteRequests(Class<T> type, UnaryOperator<T> rewriter) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
          @Override
          public void sendMessage(Q request) {
            super.sendMessage(rewriteMessage(request, type, rewriter));
          }
        };
      }
    };
  }

  /** An exception from {@code rewriter} fails the call after the server has executed it. */
  public static <T> ClientInterceptor rewriteResponses(Class<T> type, UnaryOperator<T> rewriter) {
    return interceptReplies(
        (request, response) -> rewriteMessage(response, type, rewriter), (request, status) -> {});
  }

  /** Leaves the commit to the next task, which must find the activity in the history. */
  static ClientInterceptor dropActivityCompletionResponses() {
    return rewriteResponses(
        RespondActivityTaskCompletedResponse.class,
        response -> {
          throw Status.FAILED_PRECONDITION.asRuntimeException();
        });
  }

  /** The first argument of both callbacks is the call's request. */
  static ClientInterceptor interceptReplies(
      BinaryOperator<Object> responseRewriter, BiConsumer<Object, Status> closeListener) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
          private volatile Q request;

          @Override
          public void sendMessage(Q message) {
            request = message;
            super.sendMessage(message);
          }

          @Override
          public void start(Listener<R> listener, Metadata headers) {
            super.start(
                new SimpleForwardingClientCallListener<R>(listener) {
                  @Override
                  public void onMessage(R response) {
                    super.onMessage(
                        rewriteMessage(
                            response,
                            Object.class,
                            message -> responseRewriter.apply(request, message)));
                  }

                  @Override
                  public void onClose(Status status, Metadata trailers) {
                    super.onClose(status, trailers);
                    closeListener.accept(request, status);
                  }
                },
                headers);
          }
        };
      }
    };
  }

  @SuppressWarnings("unchecked") // Message classes are final, so M is T.
  private static <M, T> M rewriteMessage(M message, Class<T> type, UnaryOperator<T> rewriter) {
    return type.isInstance(message) ? (M) rewriter.apply(type.cast(message)) : message;
  }
}
