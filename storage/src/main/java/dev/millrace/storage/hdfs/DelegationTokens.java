package dev.millrace.storage.hdfs;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.DelegationTokenIssuer;
import org.apache.hadoop.security.token.Token;

/**
 * One user's delegation tokens for one name service, or for its KMS. Only this process can renew
 * them, and it does so only while it is asked for them, so they expire after the user's last job.
 * Thread-safe.
 */
final class DelegationTokens {
  static final long MAX_REFRESH_MILLIS = 60_000;

  /** Obtains new tokens with the calling thread's Hadoop identity. */
  private interface Issuer {
    void addTokens(String renewer, Credentials target) throws IOException;
  }

  private final Issuer issuer;
  private final DistributedFileSystem fileSystem;
  private final UserGroupInformation user;
  private Credentials tokens = new Credentials();
  private long initialValidityMillis;
  private long renewalNanos;

  private DelegationTokens(
      DistributedFileSystem fileSystem, UserGroupInformation user, Issuer issuer) {
    this.issuer = issuer;
    this.fileSystem = fileSystem;
    this.user = user;
  }

  static DelegationTokens forNameService(
      DistributedFileSystem fileSystem, UserGroupInformation user) {
    return new DelegationTokens(
        fileSystem,
        user,
        (renewer, target) -> {
          Token<?> token = fileSystem.getDelegationToken(renewer);
          if (token != null) {
            target.addToken(token.getService(), token);
          }
        });
  }

  static DelegationTokens forKms(DistributedFileSystem fileSystem, UserGroupInformation user) {
    return new DelegationTokens(
        fileSystem,
        user,
        (renewer, target) -> {
          DelegationTokenIssuer[] issuers = fileSystem.getAdditionalTokenIssuers();
          for (DelegationTokenIssuer kms :
              issuers == null ? new DelegationTokenIssuer[0] : issuers) {
            kms.addDelegationTokens(renewer, target);
          }
        });
  }

  /** Adds valid tokens to {@code target}, and returns when to call again, in milliseconds. */
  synchronized long addTo(Credentials target) throws IOException {
    if (!UserGroupInformation.isSecurityEnabled()) {
      return MAX_REFRESH_MILLIS;
    }
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - renewalNanos);
    if (tokens.numberOfTokens() == 0 || (ageMillis >= getRefreshMillis() && !tryRenewTokens())) {
      Credentials issued = new Credentials();
      String renewer = UserGroupInformation.getLoginUser().getUserName();
      HdfsUser.callAs(
          user,
          () -> {
            issuer.addTokens(renewer, issued);
            return issued;
          });
      initialValidityMillis = renewTokens(issued); // Only a renewal reveals the expiry.
      tokens = issued;
    }
    target.addAll(tokens);
    return getRefreshMillis();
  }

  /** This object and a worker each keep tokens that long, which leaves them a quarter or more. */
  private long getRefreshMillis() {
    return Math.clamp(initialValidityMillis / 8, 1, MAX_REFRESH_MILLIS);
  }

  /** Returns false if a token has expired, was cancelled or is near its maximum lifetime. */
  private boolean tryRenewTokens() {
    try {
      return renewTokens(tokens) > initialValidityMillis / 2;
    } catch (IOException _) {
      return false; // If the cause is an outage, the request for new tokens reports it.
    }
  }

  /** Returns the time until the first of them expires, in milliseconds. */
  private long renewTokens(Credentials credentials) throws IOException {
    long expiryEpochMillis = Long.MAX_VALUE;
    for (Token<?> token : credentials.getAllTokens()) {
      expiryEpochMillis =
          Math.min(
              expiryEpochMillis,
              HdfsUser.<Long>callAs(
                  UserGroupInformation.getLoginUser(), () -> token.renew(fileSystem.getConf())));
    }
    renewalNanos = System.nanoTime();
    return expiryEpochMillis - System.currentTimeMillis();
  }
}
