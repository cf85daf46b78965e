package dev.millrace.coordinator.http.api;

/** A new token. The coordinator keeps only the hash of {@code token}. */
public record IssuedToken(
    String id,
    String user,
    boolean administrator,
    boolean monitoring,
    int maxPriority,
    String token) {}
