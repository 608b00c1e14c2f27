package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.PlanVersion;
import io.epochstream.replication.log.GroupMetadata;
import io.epochstream.replication.log.GroupMetadata.State;
import io.epochstream.replication.log.MembershipEntry;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredFormatTest {
  private static final Configuration CONFIGURATION =
      new Configuration(new Membership(List.of(3, 1, 2), List.of(4)));

  @Test
  void readsAMembershipEntryOfVersion4() {
    assertThat(MembershipEntry.decode(HexFormat.of().parseHex("04030301020104")))
        .isEqualTo(CONFIGURATION);
  }

  @Test
  void readsAMembershipEntryOfVersion5() {
    assertThat(MembershipEntry.decode(HexFormat.of().parseHex("05030301020104010206")))
        .isEqualTo(
            new Configuration(
                CONFIGURATION.membership(),
                List.of(2),
                List.of(4),
                List.of(),
                0,
                PlanVersion.INITIAL,
                Arbiter.NONE));
  }

  @Test
  void readsAMembershipEntryOfVersion6() {
    assertThat(MembershipEntry.decode(HexFormat.of().parseHex("0603030102010400000104" + "0500")))
        .isEqualTo(CONFIGURATION.withGeneration(5));
  }

  @Test
  void onlyAnArbiterNeedsTheNewVersions() {
    Configuration suspended = CONFIGURATION.withSuspensions(List.of(2), Arbiter.NONE);
    Configuration revocable = CONFIGURATION.withSuspensions(List.of(2), new Arbiter(5, -7));
    GroupMetadata metadata = new GroupMetadata(State.COMPLETE, revocable, 9, LogPosition.ORIGIN);

    assertThat(MembershipEntry.encode(suspended))
        .asHexString()
        .isEqualTo("070303010201040102010400000000");
    assertThat(new GroupMetadata(State.COMPLETE, suspended, 9, LogPosition.ORIGIN).encode())
        .startsWith(6);
    assertThat(MembershipEntry.encode(revocable)).startsWith(8);
    assertThat(MembershipEntry.decode(MembershipEntry.encode(revocable))).isEqualTo(revocable);
    assertThat(metadata.encode()).startsWith(7);
    assertThat(GroupMetadata.decode(metadata.encode())).isEqualTo(metadata);
  }

  @Test
  void readsGroupMetadataOfVersion4() {
    byte[] encoded = HexFormat.of().parseHex("0408434f4d504c455445030301020104010206090207");
    Configuration expected =
        new Configuration(
            CONFIGURATION.membership(),
            List.of(2),
            List.of(4),
            List.of(),
            0,
            PlanVersion.INITIAL,
            Arbiter.NONE);

    assertThat(GroupMetadata.decode(encoded))
        .isEqualTo(new GroupMetadata(State.COMPLETE, expected, 9, new LogPosition(2, 7)));
  }

  @Test
  void readsGroupMetadataOfVersion3() {
    assertThat(
            GroupMetadata.decode(HexFormat.of().parseHex("0308434f4d504c455445030301020104090207")))
        .isEqualTo(new GroupMetadata(State.COMPLETE, CONFIGURATION, 9, new LogPosition(2, 7)));
  }

  /** Release 0.3.0 wrote a suspension's term, two restore ids, and the state of a restore. */
  @Test
  void readsGroupMetadataOfVersion5() {
    byte[] encoded =
        HexFormat.of()
            .parseHex(
                "0508434f4d504c455445"
                    + "030301020104"
                    + "010206"
                    + "0104"
                    + "03"
                    + "022a2b"
                    + "090207"
                    + "02042a");
    Configuration expected =
        new Configuration(CONFIGURATION.membership(), List.of(2)).withGeneration(3);

    assertThat(GroupMetadata.decode(encoded))
        .isEqualTo(
            new GroupMetadata(
                State.COMPLETE,
                expected,
                9,
                new LogPosition(2, 7),
                2,
                CommitHistory.EMPTY,
                /* sealed= */ false));
  }
}
