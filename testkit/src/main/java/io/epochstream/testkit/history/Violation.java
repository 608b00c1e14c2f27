package io.epochstream.testkit.history;

/** One observation that contradicts a promise. */
public record Violation(Promise promise, String stream, String detail) {
  @Override
  public String toString() {
    return promise + " on " + stream + ": " + detail;
  }
}
