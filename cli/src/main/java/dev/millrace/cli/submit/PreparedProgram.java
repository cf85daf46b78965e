package dev.millrace.cli.submit;

import java.util.List;
import java.util.Map;

/**
 * The user's program, compiled and ready to upload.
 *
 * @param name the default job name
 * @param settings read by the engine
 * @param parameters read by user code
 */
public record PreparedProgram(
    String name,
    Map<String, String> settings,
    Map<String, String> parameters,
    List<LocalArtifact> artifacts) {
  public PreparedProgram withSettings(Map<String, String> newSettings) {
    return new PreparedProgram(name, newSettings, parameters, artifacts);
  }
}
