package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.server.node.CommandLines;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ConnectException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErrorMessagesTest {
  @ParameterizedTest
  @ValueSource(strings = {"--replication-factor", "--nodes"})
  void clusterInitNamesTheOptionOfAnInvalidValue(String option, @TempDir Path directory) {
    StringWriter output = new StringWriter();

    int exitCode =
        CommandLines.createCommandLine(new Main())
            .setErr(new PrintWriter(output, true))
            .execute("cluster", "init", "--data-dir=" + directory, option + "=2");

    assertThat(exitCode).isEqualTo(1);
    assertThat(output.toString()).startsWith("error: " + option + " is 2, but must be ");
  }

  @Test
  void connectionFailureNamesTheOptionToCheck() {
    SSLException untrustedCertificate = new SSLHandshakeException("PKIX path building failed");
    untrustedCertificate.initCause(new CertificateException());

    assertThat(ClusterApi.describeFailure(untrustedCertificate)).contains("PKIX", "--tls-ca");
    assertThat(ClusterApi.describeFailure(new SSLException("plaintext connection?")))
        .contains("plaintext", "http://", "--url");
    assertThat(ClusterApi.describeFailure(new ConnectException())).contains("--url");
  }
}
