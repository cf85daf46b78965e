package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.event.RequestRejectedException;
import dev.millrace.coordinator.core.state.DurableState;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.state.RequestTable;
import dev.millrace.coordinator.core.view.TokenView;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.RecordedRequest;
import dev.millrace.protocol.log.TokenIssued;
import dev.millrace.protocol.log.TokenRevoked;
import java.util.List;
import java.util.Optional;

/** Issues, revokes and looks up user tokens. */
record TokenRegistry(DurableState state, Outbox outbox, RequestDeduplicator deduplicator) {

  TokenView issueToken(Request.IssueToken request, String idempotencyKey, long nowMillis) {
    RequestValidator.checkAdministrator(request.caller());
    Caller owner = request.owner();
    RequestValidator.checkPriority(request.caller(), owner.maxPriority());
    var key =
        new RequestTable.Key(request.caller().user(), "issue", request.tokenId(), idempotencyKey);
    if (state.getRequests().findRequest(key) != null) {
      TokenIssued issued = state.findTokenByHash(request.secretSha256());
      if (issued == null) {
        throw new RequestRejectedException(
            RejectionReason.SUPERSEDED,
            "The request was received before, and its token "
                + request.tokenId()
                + " has been revoked since");
      }
      return toView(issued);
    }
    if (state.getTokensById().containsKey(request.tokenId())
        || state.findTokenByHash(request.secretSha256()) != null) {
      throw new RequestRejectedException(
          RejectionReason.CONFLICT, "Token " + request.tokenId() + " already exists");
    }
    TokenIssued token =
        TokenIssued.newBuilder()
            .setTokenId(request.tokenId())
            .setSecretSha256(request.secretSha256())
            .setUser(owner.user())
            .setAdministrator(owner.administrator())
            .setMaxPriority(owner.maxPriority())
            .setMonitoring(owner.monitoring())
            .addAllQueues(owner.queues())
            .setIssueEpochMillis(nowMillis)
            .build();
    outbox.appendRecord(LogRecord.newBuilder().setTokenIssued(token));
    deduplicator.recordRequest(key, RecordedRequest.newBuilder().setIsApplied(true));
    return toView(token);
  }

  TokenView revokeToken(Caller caller, String tokenId, String idempotencyKey) {
    RequestValidator.checkAdministrator(caller);
    var key = new RequestTable.Key(caller.user(), "revoke", tokenId, idempotencyKey);
    RecordedRequest recorded = state.getRequests().findRequest(key);
    if (recorded != null) {
      return toView(recorded.getRevokedToken());
    }
    TokenIssued token = state.getTokensById().get(tokenId);
    if (token == null) {
      throw new RequestRejectedException(
          RejectionReason.NOT_FOUND, "No token has the ID " + tokenId);
    }
    outbox.appendRecord(
        LogRecord.newBuilder().setTokenRevoked(TokenRevoked.newBuilder().setTokenId(tokenId)));
    deduplicator.recordRequest(
        key,
        RecordedRequest.newBuilder()
            .setIsApplied(true)
            .setRevokedToken(token.toBuilder().clearSecretSha256()));
    return toView(token);
  }

  List<TokenView> listTokens(Caller caller) {
    RequestValidator.checkAdministrator(caller);
    return state.getTokensById().values().stream().map(TokenRegistry::toView).toList();
  }

  Optional<Caller> findOwner(String secretSha256) {
    return Optional.ofNullable(state.findTokenByHash(secretSha256))
        .map(
            token ->
                new Caller(
                    token.getUser(),
                    token.getAdministrator(),
                    token.getMaxPriority(),
                    token.getMonitoring(),
                    List.copyOf(token.getQueuesList())));
  }

  private static TokenView toView(TokenIssued token) {
    return new TokenView(
        token.getTokenId(),
        token.getUser(),
        token.getAdministrator(),
        token.getMonitoring(),
        token.getMaxPriority(),
        token.getIssueEpochMillis(),
        List.copyOf(token.getQueuesList()));
  }
}
