package io.epochstream.temporal;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.function.UnaryOperator;

/** Creates gRPC interceptors that replace the messages of one type. */
final class TestInterceptors {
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
  static <T> ClientInterceptor rewriteResponses(Class<T> type, UnaryOperator<T> rewriter) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
          @Override
          public void start(Listener<R> listener, Metadata headers) {
            super.start(
                new SimpleForwardingClientCallListener<R>(listener) {
                  @Override
                  public void onMessage(R response) {
                    super.onMessage(rewriteMessage(response, type, rewriter));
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
