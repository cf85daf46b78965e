package dev.millrace.coordinator.core.view;

/** A queue's parts of the cluster's slots, and the slots that its jobs hold now. */
public record QueueView(String name, int minPercent, int maxPercent, int heldSlots) {}
