package dev.millrace.coordinator.core.view;

/**
 * The progress of a job's maps or reduces.
 *
 * @param total the number of tasks
 * @param running the number of tasks with an attempt that holds a slot
 * @param finished the number of tasks whose winner is durable
 */
public record TaskCounts(int total, int running, int finished) {}
