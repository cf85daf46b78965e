package dev.millrace.coordinator.http.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.JobSummary;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON mapping of the API. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(32).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .addMixIn(JobStatus.class, FlatJobStatus.class)
          .build();

  /** Puts the summary's fields at the top level, so that a status extends a job list entry. */
  abstract static class FlatJobStatus {
    @JsonUnwrapped
    abstract JobSummary summary();
  }

  private Json() {}

  /** Introspects the types of a submission and its reply. Call it on a spare thread at start-up. */
  public static void preloadJobTypes() {
    for (Class<?> type : List.of(JobSubmission.class, JobStatus.class)) {
      MAPPER.readerFor(type);
      MAPPER.writerFor(type);
    }
  }

  /** Parses a reply or a stored file. Fields that a later version added are ignored. */
  public static <T> T parse(byte[] json, Class<T> type) throws IOException {
    return requireValue(MAPPER.readValue(json, type));
  }

  /** Parses a request, in which an unknown field is an error. */
  public static <T> T parseStrictly(byte[] json, Class<T> type) throws IOException {
    return requireValue(
        MAPPER
            .readerFor(type)
            .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .readValue(json));
  }

  public static byte[] formatBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves {@code output} open. */
  public static void writeValue(Object value, OutputStream output) throws IOException {
    MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET).writeValue(output, value);
  }

  private static <T> T requireValue(@Nullable T value) throws IOException {
    if (value == null) {
      throw new IOException("expected a JSON value other than null");
    }
    return value;
  }
}
