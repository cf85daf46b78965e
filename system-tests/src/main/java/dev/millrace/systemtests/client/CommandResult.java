package dev.millrace.systemtests.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;

/** What a {@code millrace} command returned and printed. */
public record CommandResult(int exitCode, String stdout, String stderr) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Returns this result, or throws with the command's output if its exit code is not 0. */
  public CommandResult requireSuccess() {
    if (exitCode != 0) {
      throw new IllegalStateException("millrace exited with " + exitCode + ":\n" + stderr + stdout);
    }
    return this;
  }

  public JsonNode parseJson() {
    try {
      return MAPPER.readTree(stdout);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("stdout is not JSON: " + this, e);
    }
  }
}
