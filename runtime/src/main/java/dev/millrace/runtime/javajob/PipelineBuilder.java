package dev.millrace.runtime.javajob;

import dev.millrace.api.JoinMapper;
import dev.millrace.api.KeyValue;
import dev.millrace.api.Mapper;
import dev.millrace.api.Partitioner;
import dev.millrace.api.Pipeline;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.StageSettings;
import dev.millrace.runtime.codec.TypeResolver;
import dev.millrace.table.pipeline.PipelineGraph;
import dev.millrace.table.pipeline.StageSizing;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a pipeline's {@code define}, and checks that the types of its stages fit together. */
public final class PipelineBuilder implements Pipeline.Graph {
  private record Input(String name) implements Pipeline.Source {}

  private final List<StageBuilder> stages = new ArrayList<>();

  private PipelineBuilder() {}

  /**
   * Returns the graph that {@code type} defines.
   *
   * @throws IllegalArgumentException with a message for the user, if it is not a valid pipeline
   */
  public static PipelineGraph buildGraph(Class<? extends Pipeline> type) {
    return buildGraph(type, false);
  }

  /**
   * Also marks free task counts, if {@code isPure}: the jar is confined and has no static state.
   */
  public static PipelineGraph buildGraph(Class<? extends Pipeline> type, boolean isPure) {
    var builder = new PipelineBuilder();
    try {
      Constructor<? extends Pipeline> constructor = type.getDeclaredConstructor();
      constructor.setAccessible(true);
      constructor.newInstance().define(builder);
    } catch (InvocationTargetException e) {
      throw createFailure("its constructor failed", Objects.requireNonNull(e.getCause()));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("it has no constructor without parameters", e);
    } catch (RuntimeException e) {
      throw createFailure("define failed", e);
    }
    // In this order, because a stage's settings depend on how later stages read its result.
    List<PipelineGraph.Stage> built =
        builder.stages.reversed().stream().map(stage -> stage.buildStage(isPure)).toList();
    return new PipelineGraph(built.reversed());
  }

  @Override
  public Pipeline.Source getInput() {
    return new Input(PipelineGraph.DEFAULT_INPUT);
  }

  @Override
  public Pipeline.Source getInput(String name) {
    return new Input(Objects.requireNonNull(name, "name"));
  }

  @Override
  public Pipeline.Stage addStage(
      String name, Class<? extends Mapper<?, ?, ?>> job, Pipeline.Source source) {
    stages.add(new StageBuilder(name, job, List.of(source)));
    return stages.getLast();
  }

  @Override
  public Pipeline.Stage addJoin(
      String name,
      Class<? extends JoinMapper<?, ?, ?, ?>> job,
      Pipeline.Source left,
      Pipeline.Source right) {
    stages.add(new StageBuilder(name, job, List.of(left, right)));
    return stages.getLast();
  }

  /** Maps the left source in a stage of its own, from whose result tasks build their filter. */
  @Override
  public Pipeline.Stage addLeftJoin(
      String name,
      Class<? extends JoinMapper<?, ?, ?, ?>> job,
      Pipeline.Source left,
      Pipeline.Source right) {
    var leftStage = new StageBuilder(name + "-left", job, List.of(left));
    var join = new StageBuilder(name, job, List.of(leftStage, right));
    leftStage.reducerCount = 0;
    leftStage.keepsResult = true;
    leftStage.keepsKeys = true;
    leftStage.isLeftStage = true;
    leftStage.lookups = join.lookups;
    stages.addAll(List.of(leftStage, join));
    return join;
  }

  /** Describes the records of a stage whose keys and values have these types. */
  static String describeKeyValue(DataType keyType, DataType valueType) {
    return KeyValue.class.getName()
        + "("
        + keyType.getSignature()
        + ", "
        + valueType.getSignature()
        + ")";
  }

  private static IllegalArgumentException createFailure(String summary, Throwable thrown) {
    return new IllegalArgumentException(
        UserErrors.createFailure(summary, thrown).getMessage(), thrown);
  }

  private static final class StageBuilder implements Pipeline.Stage {
    private final String name;
    private final Class<?> job;
    private final List<Pipeline.Source> sources;
    private List<StageBuilder> lookups = new ArrayList<>();
    private final List<StageBuilder> consumers = new ArrayList<>();
    private @Nullable Class<?> resultClass;
    private @Nullable Integer reducerCount;
    private boolean isPublished;
    private boolean keepsResult;
    private boolean keepsKeys;
    private boolean isLeftStage;

    StageBuilder(String name, Class<?> job, List<Pipeline.Source> sources) {
      this.name = Objects.requireNonNull(name, "name");
      this.job = Objects.requireNonNull(job, "job");
      this.sources = sources;
    }

    @Override
    public Pipeline.Stage setResultType(Class<?> resultType) {
      resultClass = Objects.requireNonNull(resultType, "resultType");
      return this;
    }

    @Override
    public Pipeline.Stage addLookup(Pipeline.Stage table) {
      lookups.add((StageBuilder) Objects.requireNonNull(table, "table"));
      return this;
    }

    @Override
    public Pipeline.Stage setReducerCount(int reducerCount) {
      this.reducerCount = reducerCount;
      return this;
    }

    @Override
    public Pipeline.Stage publish() {
      isPublished = true;
      return this;
    }

    PipelineGraph.Stage buildStage(boolean isPure) {
      JobClass jobClass = inspectJob();
      var settings =
          new StageSettings(JobSettings.forJavaJob(job.getName())).withName(name, isPublished);
      if (keepsResult) {
        settings = settings.withResult(keepsKeys);
      }
      if (!isPublished && !keepsKeys && consumers.size() == 1) {
        settings = consumers.getFirst().markSizing(settings, jobClass, isPure);
      }
      if (resultClass != null) {
        resolveResultType();
        settings = settings.withResultClass(resultClass);
      }
      List<PipelineGraph.Source> graphSources = new ArrayList<>();
      List<String> lookupNames = new ArrayList<>();
      for (Pipeline.Source source : sources) {
        if (source instanceof StageBuilder producer) {
          if (producer.isLeftStage) {
            settings = connectLeftStage(settings, producer, jobClass);
            lookupNames.add(producer.name);
          } else {
            connectSource(producer, jobClass.getInputType(graphSources.size() == 1));
          }
          settings = settings.withSourceStage(graphSources.size(), producer.name);
          graphSources.add(PipelineGraph.Source.forStage(producer.name));
        } else if (source instanceof Input input) {
          settings = settings.withSourceInput(graphSources.size(), input.name());
          graphSources.add(new PipelineGraph.Source(false, input.name()));
        } else {
          throw createError("has a source that the graph did not return");
        }
      }
      for (StageBuilder table : lookups) {
        lookupNames.add(table.name);
        table.keepsResult = true;
        table.keepsKeys = true;
        settings = settings.withLookupType(table.name, table.describeRecords());
      }
      return new PipelineGraph.Stage(
          name,
          graphSources,
          lookupNames,
          reducerCount == null && jobClass.isMapOnly() ? Integer.valueOf(0) : reducerCount,
          isPublished,
          jobClass.addToSettings(settings.settings()).values());
    }

    /** Adds what follows from this stage being the only consumer of {@code producer}. */
    private StageSettings markSizing(StageSettings settings, JobClass producer, boolean isPure) {
      JobClass consumer = inspectJob();
      if (consumer.aggregates().isEmpty() || sources.size() > 1 || !lookups.isEmpty()) {
        return settings;
      }
      // This decides a number of output files, so it must not depend on the analysis.
      settings = settings.with(StageSizing.SIZED_BY_RECORDS, "true");
      if (!isPure || consumer.mayObserveTasks()) {
        return settings;
      }
      return settings
          .with(StageSizing.HAS_FREE_SPLITS, "true")
          .with(StageSizing.HAS_FREE_PARTITIONS, Boolean.toString(!producer.mayObserveTasks()));
    }

    private JobClass inspectJob() {
      if (JoinMapper.class.isAssignableFrom(job) && sources.size() == 1 && !isLeftStage) {
        throw createError("is a JoinMapper, so add it with addJoin");
      }
      try {
        return JobClass.inspect(job);
      } catch (IllegalArgumentException e) {
        throw createError("has the invalid job " + job.getName() + ": " + e.getMessage());
      }
    }

    private StageSettings connectLeftStage(
        StageSettings settings, StageBuilder leftStage, JobClass jobClass) {
      if (jobClass.isMapOnly()
          || jobClass.hasCombiner()
          || jobClass.hasSecondarySort()
          || !jobClass.aggregates().isEmpty()
          || Partitioner.class.isAssignableFrom(job)) {
        throw createError(
            "is a left join, so its job must be a Reducer without aggregates, combine, @GroupBy or Partitioner; use addJoin");
      }
      // Lets the right source of a self-join count as another input.
      return leftStage.sources.getFirst() instanceof Input input
          ? settings.withLeftStage(leftStage.name).withSourceInput(0, input.name())
          : settings.withLeftStage(leftStage.name);
    }

    private void connectSource(StageBuilder producer, @Nullable DataType inputType) {
      String expected = producer.resolveResultType().getSignature();
      String actual = inputType == null ? "Line" : inputType.getSignature();
      boolean readsKeys = inputType != null && inputType.javaClass() == KeyValue.class;
      if (!actual.equals(readsKeys ? producer.describeRecords() : expected)) {
        throw createError(
            "maps %s, but the result of stage %s is %s, or with its keys %s"
                .formatted(actual, producer.name, expected, producer.describeRecords()));
      }
      producer.consumers.add(this);
      producer.keepsResult = true;
      producer.keepsKeys |= readsKeys;
    }

    private DataType resolveResultType() {
      JobClass jobClass = inspectJob();
      if (resultClass == null) {
        return jobClass.valueType();
      }
      if (!jobClass.hasReduce() || jobClass.isMapOnly() || Objects.equals(reducerCount, 0)) {
        throw createError("runs no reduce method, so its result type is its value type");
      }
      try {
        return TypeResolver.resolveClass(resultClass, "value");
      } catch (IllegalArgumentException e) {
        throw createError("has an invalid result type: " + e.getMessage());
      }
    }

    private String describeRecords() {
      return describeKeyValue(inspectJob().keyType(), resolveResultType());
    }

    private IllegalArgumentException createError(String problem) {
      return new IllegalArgumentException("stage " + name + " " + problem);
    }
  }
}
