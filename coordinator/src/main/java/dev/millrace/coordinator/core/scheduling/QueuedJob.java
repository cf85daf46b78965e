package dev.millrace.coordinator.core.scheduling;

/** What scheduling remembers of one job between passes. */
final class QueuedJob {

  private final ReplicaAdvisor replicas = new ReplicaAdvisor();

  /** Since when the job has had a task to start and has started none. */
  private long blockedSinceMillis;

  /** When it first declined a slot after its last start beside its input, or -1. */
  private long localityWaitSinceMillis = -1;

  /** When the first of the currently waiting reducers could have started, or -1. */
  private long reducersWaitingSinceMillis = -1;

  /** Its deadline is at risk, so it goes before the other jobs of its priority. */
  private boolean isUrgent;

  /** When its first attempt started, or -1. */
  private long firstStartMillis = -1;

  ReplicaAdvisor getReplicas() {
    return replicas;
  }

  long getLocalityWaitMillis(long nowMillis) {
    return localityWaitSinceMillis < 0 ? 0 : nowMillis - localityWaitSinceMillis;
  }

  long getBlockedMillis(long nowMillis) {
    return nowMillis - blockedSinceMillis;
  }

  void restartBlockedTimer(long nowMillis) {
    blockedSinceMillis = nowMillis;
  }

  void startLocalityWait(long nowMillis) {
    if (localityWaitSinceMillis < 0) {
      localityWaitSinceMillis = nowMillis;
    }
  }

  boolean isUrgent() {
    return isUrgent;
  }

  void setUrgent(boolean urgent) {
    isUrgent = urgent;
  }

  void endLocalityWait() {
    localityWaitSinceMillis = -1;
  }

  boolean hasWaitingReducers() {
    return reducersWaitingSinceMillis >= 0;
  }

  /** Records whether reducers wait for maps, and returns for how long they have. */
  long updateReducerWait(boolean isWaiting, long nowMillis) {
    if (isWaiting != hasWaitingReducers()) {
      reducersWaitingSinceMillis = isWaiting ? nowMillis : -1;
    }
    return isWaiting ? nowMillis - reducersWaitingSinceMillis : 0;
  }

  /** Records whether the job has running attempts, and returns the time since it first had. */
  long updateAge(boolean isRunning, long nowMillis) {
    if (isRunning && firstStartMillis < 0) {
      firstStartMillis = nowMillis;
    }
    return getAgeMillis(nowMillis);
  }

  long getAgeMillis(long nowMillis) {
    return firstStartMillis < 0 ? 0 : nowMillis - firstStartMillis;
  }
}
