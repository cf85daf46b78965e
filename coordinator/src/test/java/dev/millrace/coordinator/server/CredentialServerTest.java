package dev.millrace.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CredentialRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CredentialServerTest {
  @Test
  void repeatedRequestsShareOneCallAndEachWorkerGetsOneReply() {
    List<Runnable> calls = new ArrayList<>();
    List<Long> answeredIds = new ArrayList<>();
    var server =
        new CredentialServer(calls::add, _ -> Optional.of(CoordinatorMessage.getDefaultInstance()));
    var request = CredentialRequest.newBuilder().setJobId("job").build();
    for (int count = 0; count < 100; count++) {
      long connectionId = count % 2;
      server.serveRequest(request, connectionId, _ -> answeredIds.add(connectionId));
    }
    assertThat(calls).hasSize(1);

    calls.getFirst().run();
    server.serveRequest(request, 0, _ -> {});

    assertThat(answeredIds).containsExactlyInAnyOrder(0L, 1L);
    assertThat(calls).hasSize(2);
  }
}
