package io.epochstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionPolicySyntaxTest {
  @Test
  void parsesLimitsAndAnyPrefix() {
    assertThat(RetentionPolicy.parsePolicies(List.of("age=30d:size=2MiB:prefix=a:b,c", "prefix=")))
        .containsExactly(
            new RetentionPolicy("a:b,c", 30 * 86_400_000L, 2 << 20),
            new RetentionPolicy("", RetentionPolicy.UNLIMITED, RetentionPolicy.UNLIMITED));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "age=30d",
        "age=30:prefix=",
        "age=0s:prefix=",
        "age=-1d:prefix=",
        "size=1GB:prefix=",
        "age=1.5h:prefix=",
        "prefix=chat/:age=1d",
        "age=1d,prefix=",
        "age=1d:prefix=a\u001Fb",
        "age=1d:prefix=valid"
      })
  void refusesAnAmbiguousOrRepeatedPolicy(String text) {
    assertThatThrownBy(() -> RetentionPolicy.parsePolicies(List.of("prefix=valid", text)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("retention polic");
  }

  @Test
  void noPolicyCoversAReservedName() {
    List<RetentionPolicy> policies = RetentionPolicy.parsePolicies(List.of("age=1s:prefix="));

    assertThat(RetentionPolicy.findPolicy(policies, ReservedNames.PREFIX + "lease")).isNull();
  }
}
