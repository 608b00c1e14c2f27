package io.epochstream.replication.group;

/**
 * The version of the placement plan that a group executes. This module only stores it with the
 * membership, so that a later leader cannot return to an older plan.
 */
public record PlanVersion(long term, long sequence) {
  public static final PlanVersion INITIAL = new PlanVersion(0, 0);
}
