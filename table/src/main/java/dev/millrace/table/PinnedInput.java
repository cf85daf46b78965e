package dev.millrace.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.protocol.security.Digests;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StorageException;
import dev.millrace.table.manifest.InputManifest;
import dev.millrace.table.manifest.ListingScope;
import dev.millrace.table.pipeline.InputPredicates;
import dev.millrace.table.pipeline.PipelineGraph;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The pinned input of a job or a pipeline.
 *
 * @param union the files of all inputs
 * @param manifestsByName the files of each named input of a pipeline, and empty for a single job
 */
public record PinnedInput(InputManifest union, Map<String, InputManifest> manifestsByName) {
  /** Pins each named input of {@code request}. One that has all of its URIs is {@code union}. */
  public static PinnedInput pinNamedInputs(
      TableScan scan, JobRequest request, InputManifest union, ListingScope scope)
      throws StorageException {
    Map<String, String> settings = request.getProgram().getSettingsMap();
    Map<String, InputManifest> manifestsByName = new TreeMap<>();
    for (PipelineGraph graph : PipelineGraph.fromSettings(settings).stream().toList()) {
      for (String name : graph.listInputNames()) {
        List<String> uris =
            PipelineGraph.selectInputUris(settings, name, request.getInputUrisList());
        manifestsByName.put(
            name,
            uris.equals(request.getInputUrisList())
                ? union
                : scan.pinInputs(
                    uris,
                    request.getAllowEmptyInput(),
                    InputPredicates.getPredicate(settings, name),
                    scope));
      }
    }
    return new PinnedInput(union, manifestsByName);
  }

  /** Returns whether one node can lack the input of {@code plan} for a time while others see it. */
  public static boolean isAttachedPerNode(JobPlan plan) {
    return plan.getInputMountPointsCount() > 0;
  }

  /** The digest is stored in the log, so its definition must not change. */
  public static ByteString computeDigest(InputManifest manifest) {
    MessageDigest digest = Digests.createSha256();
    for (InputFile file : manifest.files()) {
      digest.update(
          (file.path()
                  + "\0"
                  + file.fileId()
                  + " "
                  + file.length()
                  + " "
                  + file.modificationTimeNanos()
                  + "\0")
              .getBytes(UTF_8));
    }
    return ByteString.copyFrom(digest.digest());
  }
}
