package io.epochstream.tools.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.epochstream.testkit.engine.AttemptFault;
import io.epochstream.testkit.engine.AttemptScript;
import io.epochstream.testkit.engine.Sampler;
import io.epochstream.testkit.engine.StepProfile;
import java.util.List;

/** One turn of the demo's conversation: a step whose first attempt has a chosen fault. */
enum DemoScene {
  SUCCESS(
      "An agent streams an answer. It commits when the step completes.",
      AttemptFault.NONE,
      "",
      "Sure, let's plan three days in Lisbon."),
  RETRY(
      "A worker dies mid-answer. The retry withdraws and replaces its text.",
      AttemptFault.TIMEOUT,
      "The best flight is on Monday night via Madrid.",
      "Take the direct flight on Friday at 9:40."),
  ZOMBIE(
      "A worker pauses, is retried, and wakes up as a zombie.",
      AttemptFault.ZOMBIE,
      "I booked a hostel next to the airport for you.",
      "Your hotel in Alfama has a river view."),
  LOST_OUTCOME(
      "A worker dies between completion and commit. The resolver commits.",
      AttemptFault.LOST_OUTCOME,
      "",
      "Dinner is booked for Saturday at eight."),
  CONTINUE_AS_NEW(
      "The workflow continues as new: another run, the same stream.",
      AttemptFault.NONE,
      "",
      "On Sunday, ride the early train to Sintra."),
  NODE_KILL(
      "A node is killed mid-answer. No word is lost or repeated.",
      AttemptFault.NONE,
      "",
      "Pack a light coat, as it may rain a bit.");

  /** The share of a failed attempt's words that it writes before its fault. */
  private static final double FAULT_PROGRESS = 0.7;

  final String heading;
  private final AttemptFault fault;
  private final String failedAnswer;
  private final String answer;

  DemoScene(String heading, AttemptFault fault, String failedAnswer, String answer) {
    this.heading = heading;
    this.fault = fault;
    this.failedAnswer = failedAnswer;
    this.answer = answer;
  }

  List<AttemptScript> createScripts(double wordGapMs) {
    StepProfile profile = createProfile(answer, wordGapMs);
    if (failedAnswer.isEmpty()) {
      return List.of(new AttemptScript(profile, fault, 1));
    }
    return List.of(
        new AttemptScript(createProfile(failedAnswer, wordGapMs), fault, FAULT_PROGRESS),
        AttemptScript.ofSuccess(profile));
  }

  private StepProfile createProfile(String text, double wordGapMs) {
    List<String> words = Splitter.on(' ').splitToList(text);
    // The run ends with the scene that precedes CONTINUE_AS_NEW.
    double continueAsNewRate = this == LOST_OUTCOME ? 1 : 0;
    return new StepProfile(
        Sampler.ofConstant(words.size()),
        Sampler.ofConstant(wordGapMs),
        Sampler.ofConstant(2 * wordGapMs),
        (writer, sequence) -> (words.get(sequence) + " ").getBytes(UTF_8),
        continueAsNewRate,
        0);
  }
}
