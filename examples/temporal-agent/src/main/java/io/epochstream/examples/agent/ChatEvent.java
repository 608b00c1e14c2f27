package io.epochstream.examples.agent;

/**
 * One record of a chat's stream.
 *
 * @param type {@code queued}, {@code question}, {@code token}, {@code stopped}, {@code failed} or
 *     {@code done}
 */
public record ChatEvent(String type, String text) {}
