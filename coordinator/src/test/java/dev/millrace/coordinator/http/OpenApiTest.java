package dev.millrace.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.view.ClusterMetrics;
import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.QueueView;
import dev.millrace.coordinator.core.view.RunSummary;
import dev.millrace.coordinator.core.view.TokenView;
import dev.millrace.coordinator.core.view.UsageView;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.coordinator.http.api.ApiError;
import dev.millrace.coordinator.http.api.DrainChange;
import dev.millrace.coordinator.http.api.IssuedToken;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.coordinator.http.api.PriorityChange;
import dev.millrace.coordinator.http.api.QueueChange;
import dev.millrace.coordinator.http.api.TokenRequest;
import dev.millrace.coordinator.server.AttemptLog;
import dev.millrace.coordinator.server.Leadership;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class OpenApiTest {
  private static final List<Class<?>> BODY_TYPES =
      List.of(
          ApiError.class,
          AttemptLog.class,
          Caller.class,
          ClusterMetrics.class,
          DrainChange.class,
          IssuedToken.class,
          JobReport.class,
          JobSubmission.class,
          Leadership.class,
          PriorityChange.class,
          RunSummary.class,
          QueueChange.class,
          QueueView.class,
          UsageView.class,
          TokenRequest.class,
          TokenView.class,
          WorkerView.class);

  private static JsonNode description;

  @BeforeAll
  static void readDescription() throws IOException {
    try (InputStream input = HttpApi.class.getResourceAsStream("openapi.yaml")) {
      description = new YAMLMapper().readTree(input);
    }
  }

  @Test
  void describesExactlyTheServedRoutes() {
    List<String> described = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : description.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        if (!operation.getKey().equals("parameters")) {
          described.add(
              describeRoute(
                  operation.getKey(), path.getKey(), !operation.getValue().has("security")));
        }
      }
    }

    assertThat(HttpApi.listRoutes(null, null))
        .filteredOn(route -> !route.pathTemplate().matches("/|/ui/.*"))
        .map(route -> describeRoute(route.method(), route.pathTemplate(), route.requiresToken()))
        .containsExactlyInAnyOrderElementsOf(described);
  }

  @Test
  void describesEveryFieldAndEnumConstant() {
    Map<String, List<String>> expected = new TreeMap<>();
    BODY_TYPES.forEach(type -> collectMembers(type, expected));
    expected.get("JobStatus").remove("summary"); // Flattened, and described by allOf.

    Map<String, List<String>> described = new TreeMap<>();
    for (Map.Entry<String, JsonNode> schema : description.at("/components/schemas").properties()) {
      List<String> members = new ArrayList<>();
      schema.getValue().path("properties").fieldNames().forEachRemaining(members::add);
      schema.getValue().path("enum").forEach(constant -> members.add(constant.asText()));
      described.put(schema.getKey(), members);
    }
    assertThat(described).containsExactlyInAnyOrderEntriesOf(expected);
  }

  @Test
  void resolvesEveryReference() {
    assertThat(description.findValuesAsText("$ref"))
        .isNotEmpty()
        .allMatch(reference -> description.at(reference.substring(1)).isObject());
  }

  private static String describeRoute(String method, String path, boolean requiresToken) {
    return method.toUpperCase(Locale.ROOT) + " " + path + (requiresToken ? "" : " (public)");
  }

  private static void collectMembers(Type type, Map<String, List<String>> membersByType) {
    if (type instanceof ParameterizedType generic) {
      for (Type argument : generic.getActualTypeArguments()) {
        collectMembers(argument, membersByType);
      }
    } else if (type instanceof Class<?> enumType && enumType.isEnum()) {
      membersByType.put(
          enumType.getSimpleName(),
          Arrays.stream(enumType.getEnumConstants())
              .map(Object::toString)
              .filter(name -> !name.equals("UNRECOGNIZED"))
              .toList());
    } else if (type instanceof Class<?> recordType && recordType.isRecord()) {
      List<String> names = new ArrayList<>();
      if (membersByType.putIfAbsent(recordType.getSimpleName(), names) != null) {
        return;
      }
      for (RecordComponent component : recordType.getRecordComponents()) {
        names.add(component.getName());
        collectMembers(component.getGenericType(), membersByType);
      }
    }
  }
}
