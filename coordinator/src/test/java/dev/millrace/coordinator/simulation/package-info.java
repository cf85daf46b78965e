/**
 * Runs the real state machine, log and commit code on one thread, against a seeded clock, network,
 * storage, workers and clients. A run depends on nothing but its {@code Scenario}.
 */
package dev.millrace.coordinator.simulation;
