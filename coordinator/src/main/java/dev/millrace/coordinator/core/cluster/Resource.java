package dev.millrace.coordinator.core.cluster;

/** What an attempt or a transfer can wait for. */
public enum Resource {
  /** All of an attempt's time that is not spent waiting for a transfer. */
  CPU("its attempts compute several times slower than their peers"),
  DISK("its host reads input blocks slowly"),
  OUTBOUND_LINK("it sends data slowly"),
  INBOUND_LINK("it receives data slowly");

  private final String slownessDescription;

  Resource(String slownessDescription) {
    this.slownessDescription = slownessDescription;
  }

  public String getSlownessDescription() {
    return slownessDescription;
  }
}
