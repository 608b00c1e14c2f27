package io.epochstream.temporal;

/** The state of a run chain's claim on a stream name, which the stream's reference stores. */
enum ClaimState {
  TENTATIVE("temporal2-claim"),
  REVOKED("temporal2-revoked"),
  CONFIRMED("temporal2");

  /** The first field of the reference. */
  final String tag;

  ClaimState(String tag) {
    this.tag = tag;
  }

  static ClaimState fromReference(String reference) {
    if (reference.startsWith(TENTATIVE.tag)) {
      return TENTATIVE;
    }
    return reference.startsWith(REVOKED.tag) ? REVOKED : CONFIRMED;
  }
}
