package dev.millrace.api;

/**
 * Wires jobs into a graph that runs under one job ID and commits with one rename. Each stage is an
 * ordinary job. Its result is a sequence of typed records, which later stages read or look up.
 */
public interface Pipeline {
  /** Adds the stages, each after those that it reads. The client calls this once, at submission. */
  void define(Graph graph);

  /** The stages of a pipeline. A name has up to 64 ASCII letters, digits, - and _. */
  interface Graph {
    /** Returns the files of {@code --input}. */
    Source getInput();

    /** Returns the files of {@code --named-input name=URI}. */
    Source getInput(String name);

    /**
     * Adds a stage. If {@code source} is a stage, the mapper's input type is that stage's result
     * type, or a {@link KeyValue} of its key type and its result type.
     */
    Stage addStage(String name, Class<? extends Mapper<?, ?, ?>> job, Source source);

    /** Adds a stage that maps two sources, which may be the same, to one key and value type. */
    Stage addJoin(
        String name, Class<? extends JoinMapper<?, ?, ?, ?>> job, Source left, Source right);

    /**
     * Like {@link #addJoin}, but reduces only the keys that {@code left} emits, which suffices for
     * an inner or a left outer join. Most other records are then not shuffled. The job is a {@link
     * Reducer} without aggregates, {@code combine}, {@link GroupBy} or {@link Partitioner}.
     */
    Stage addLeftJoin(
        String name, Class<? extends JoinMapper<?, ?, ?, ?>> job, Source left, Source right);
  }

  /** Input files, or the result of a stage. */
  interface Source {}

  /** One job of the pipeline. Each method returns this stage. */
  interface Stage extends Source {
    /**
     * Declares the class of the one value that each {@link Output#write} of the reducer passes, if
     * that is not the job's value type. Only a stage that another one uses has this restriction.
     */
    Stage setResultType(Class<?> resultType);

    /** Lets this stage call {@link JobContext#loadLookup} for the result of an earlier one. */
    Stage addLookup(Stage table);

    /** Overrides {@code --reducers} for this stage; 0 makes it map-only. */
    Stage setReducerCount(int reducerCount);

    /** Writes this stage's rows into the subdirectory of the output that has its name. */
    Stage publish();
  }
}
