package io.epochstream.testkit.history;

/** The guarantees of the service. Each violation names the one that it breaks. */
public enum Promise {
  EXACTLY_ONCE("Each record of a completed attempt appears once, at one fixed offset"),
  COMMITTED_ONLY("Readers keep no record of an attempt that did not complete"),
  FENCING("A write from a superseded epoch is refused and never stored"),
  SINGLE_ORDER("Every reader and every resume sees one order, which follows issue order"),
  REPLAY("Replaying a workflow writes nothing new"),
  CLOSE("A closed stream refuses writes and ends after its last committed record"),
  VISIBILITY("Committed records are visible within the latency limit at p99");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
