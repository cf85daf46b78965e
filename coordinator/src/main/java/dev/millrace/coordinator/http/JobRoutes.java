package dev.millrace.coordinator.http;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.coordinator.http.api.ApiLimits;
import dev.millrace.coordinator.http.api.ErrorCode;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.coordinator.http.api.PriorityChange;
import dev.millrace.coordinator.server.CoordinatorService;
import dev.millrace.protocol.message.JobRequest;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes for artifacts and jobs. */
record JobRoutes(CoordinatorService service, SubmissionPolicy policy) {
  private static final Logger LOG = LoggerFactory.getLogger(JobRoutes.class);

  List<Route> listRoutes() {
    return List.of(
        Route.ofApi("GET", "/artifacts/{sha256}", this::checkArtifact),
        Route.ofApi("PUT", "/artifacts/{sha256}", this::storeArtifact),
        Route.ofApi("POST", "/jobs", this::submitJob),
        Route.ofApi("GET", "/jobs", this::listJobs),
        Route.ofApi("GET", "/jobs/{id}", this::getJob),
        Route.ofApi("GET", "/jobs/{id}/attempts", this::listAttempts),
        Route.ofApi("GET", "/jobs/{id}/report", this::getReport),
        Route.ofApi(
            "GET",
            "/jobs/{id}/runs",
            request -> Reply.ofJson(service.listRuns(request.pathVariable()))),
        Route.ofApi("GET", "/jobs/{id}/logs", this::readLogs),
        Route.ofApi("POST", "/jobs/{id}/cancel", this::cancelJob),
        Route.ofApi("PUT", "/jobs/{id}/priority", this::setPriority));
  }

  private Reply checkArtifact(ApiRequest request) {
    if (!service.hasArtifact(
        request.caller().user(), SubmissionDecoder.requireSha256(request.pathVariable()))) {
      throw new ApiException(ErrorCode.NOT_FOUND, "no such artifact");
    }
    return Reply.NO_CONTENT;
  }

  private Reply storeArtifact(ApiRequest request) {
    policy.requireServedUser(request.caller());
    request.requireContentLength(ApiLimits.MAX_ARTIFACT_BYTES);
    service.storeArtifact(
        request.caller().user(),
        SubmissionDecoder.requireSha256(request.pathVariable()),
        request.exchange().getRequestBody());
    return Reply.NO_CONTENT;
  }

  private Reply submitJob(ApiRequest request) throws IOException {
    policy.requireServedUser(request.caller());
    long waitMillis = getWaitMillis(request);
    String idempotencyKey = request.getIdempotencyKey();
    JobRequest.Builder job =
        SubmissionDecoder.decodeSubmission(request.parseBody(JobSubmission.class), request.caller())
            .toBuilder()
            .setIsRefusalFinal(!idempotencyKey.isEmpty());
    SubmissionDecoder.sealCatalogOptions(job, policy.sealer());
    if (job.getRequestId().isEmpty() && !idempotencyKey.isEmpty()) {
      // A hash, because a token may be derived from the key, and the request ID is logged.
      job.setRequestId(AccessTokens.hashToken(idempotencyKey));
    }
    JobStatus status = service.call(new Request.SubmitJob(request.caller(), job.build()));
    return waitMillis == 0
        ? Reply.ofJson(status)
        : replyWithStatus(request, new Request.AwaitJob(job.getJobId(), waitMillis));
  }

  private Reply getJob(ApiRequest request) {
    long waitMillis = getWaitMillis(request);
    return replyWithStatus(
        request,
        waitMillis == 0
            ? new Request.GetJob(request.pathVariable())
            : new Request.AwaitJob(request.pathVariable(), waitMillis));
  }

  private Reply listJobs(ApiRequest request) {
    return Reply.ofJson(
        service.call(new Request.ListJobs()).stream()
            .map(new JobRedactor(request.caller())::redactSummary)
            .toList());
  }

  private Reply readLogs(ApiRequest request) {
    return request.computeLargeReply(
        () -> service.readLogs(request.caller(), request.pathVariable()));
  }

  private Reply listAttempts(ApiRequest request) {
    JobSummary job = service.call(new Request.GetJob(request.pathVariable())).summary();
    return request.computeLargeReply(
        () ->
            new JobRedactor(request.caller())
                .redactAttempts(job, service.call(new Request.GetTimeline(job.id()))));
  }

  private Reply getReport(ApiRequest request) {
    String jobId = request.pathVariable();
    long runNumber = request.getQueryNumber("run", Integer.MAX_VALUE);
    return request.computeLargeReply(
        () ->
            new JobRedactor(request.caller())
                .redactReport(
                    runNumber == 0
                        ? service.call(new Request.GetReport(jobId))
                        : service.readReceipt(jobId, runNumber)));
  }

  private Reply cancelJob(ApiRequest request) {
    Reply reply =
        replyWithStatus(
            request,
            request.addIdempotencyKey(
                new Request.CancelJob(request.caller(), request.pathVariable())));
    LOG.info("User {} cancelled job {}", request.caller().user(), request.pathVariable());
    return reply;
  }

  private Reply setPriority(ApiRequest request) throws IOException {
    int priority =
        ApiException.requireField("priority", request.parseBody(PriorityChange.class).priority());
    Reply reply =
        replyWithStatus(
            request,
            request.addIdempotencyKey(
                new Request.SetPriority(request.caller(), request.pathVariable(), priority)));
    LOG.info(
        "User {} set the priority of job {} to {}",
        request.caller().user(),
        request.pathVariable(),
        priority);
    return reply;
  }

  private static long getWaitMillis(ApiRequest request) {
    return request.getQueryNumber("waitMillis", ApiLimits.MAX_WAIT_MILLIS);
  }

  private Reply replyWithStatus(ApiRequest request, Request<JobStatus> call) {
    return Reply.ofJson(new JobRedactor(request.caller()).redactStatus(service.call(call)));
  }
}
