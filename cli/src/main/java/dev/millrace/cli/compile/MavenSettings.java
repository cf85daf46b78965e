package dev.millrace.cli.compile;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.maven.settings.Mirror;
import org.apache.maven.settings.Profile;
import org.apache.maven.settings.Repository;
import org.apache.maven.settings.Server;
import org.apache.maven.settings.Settings;
import org.apache.maven.settings.building.DefaultSettingsBuilderFactory;
import org.apache.maven.settings.building.DefaultSettingsBuildingRequest;
import org.apache.maven.settings.building.SettingsBuildingException;
import org.apache.maven.settings.crypto.DefaultSettingsDecrypter;
import org.apache.maven.settings.crypto.DefaultSettingsDecryptionRequest;
import org.apache.maven.settings.crypto.SettingsDecryptionResult;
import org.eclipse.aether.RepositorySystemSession;
import org.eclipse.aether.repository.Authentication;
import org.eclipse.aether.repository.Proxy;
import org.eclipse.aether.repository.RemoteRepository;
import org.eclipse.aether.repository.RepositoryPolicy;
import org.eclipse.aether.util.repository.AuthenticationBuilder;
import org.eclipse.aether.util.repository.DefaultAuthenticationSelector;
import org.eclipse.aether.util.repository.DefaultMirrorSelector;
import org.eclipse.aether.util.repository.DefaultProxySelector;
import org.jspecify.annotations.Nullable;
import org.sonatype.plexus.components.cipher.DefaultPlexusCipher;
import org.sonatype.plexus.components.sec.dispatcher.DefaultSecDispatcher;

/** Applies Maven's settings.xml: the local repository, profiles, mirrors, proxies and servers. */
final class MavenSettings {
  private static final String CENTRAL_URL = "https://repo.maven.apache.org/maven2";

  private final Path userDirectory;
  private final Settings settings;

  /** Reads the settings in {@code userDirectory}, such as ~/.m2, and those of MAVEN_HOME. */
  MavenSettings(Path userDirectory) throws SettingsBuildingException {
    this.userDirectory = userDirectory;
    var request = new DefaultSettingsBuildingRequest();
    request.setSystemProperties(System.getProperties());
    request.setUserSettingsFile(userDirectory.resolve("settings.xml").toFile());
    String mavenHome = System.getenv("MAVEN_HOME");
    if (mavenHome != null) {
      request.setGlobalSettingsFile(Path.of(mavenHome, "conf", "settings.xml").toFile());
    }
    settings =
        new DefaultSettingsBuilderFactory().newInstance().build(request).getEffectiveSettings();
  }

  /** Returns the repositories of the active profiles, and Central unless one replaces it. */
  List<RemoteRepository> listRepositories() {
    Map<String, RemoteRepository> repositories = new LinkedHashMap<>();
    for (Profile profile : settings.getProfiles().reversed()) {
      if (settings.getActiveProfiles().contains(profile.getId())
          || (profile.getActivation() != null && profile.getActivation().isActiveByDefault())) {
        for (Repository repository : profile.getRepositories()) {
          repositories.putIfAbsent(
              repository.getId(),
              new RemoteRepository.Builder(
                      createRepository(repository.getId(), repository.getUrl()))
                  .setReleasePolicy(convertPolicy(repository.getReleases()))
                  .setSnapshotPolicy(convertPolicy(repository.getSnapshots()))
                  .build());
        }
      }
    }
    repositories.putIfAbsent("central", createRepository("central", CENTRAL_URL));
    return List.copyOf(repositories.values());
  }

  void configureSession(RepositorySystemSession.SessionBuilder session) {
    String masterPasswordFile = userDirectory.resolve("settings-security.xml").toString();
    SettingsDecryptionResult decrypted =
        new DefaultSettingsDecrypter(
                new DefaultSecDispatcher(new DefaultPlexusCipher(), Map.of(), masterPasswordFile))
            .decrypt(new DefaultSettingsDecryptionRequest(settings));
    var mirrors = new DefaultMirrorSelector();
    for (Mirror mirror : settings.getMirrors()) {
      mirrors.add(
          mirror.getId(),
          mirror.getUrl(),
          mirror.getLayout(),
          false,
          mirror.isBlocked(),
          mirror.getMirrorOf(),
          mirror.getMirrorOfLayouts());
    }
    var proxies = new DefaultProxySelector();
    for (var proxy : decrypted.getProxies()) {
      if (proxy.isActive()) {
        Authentication login = createLogin(proxy.getUsername(), proxy.getPassword());
        proxies.add(
            new Proxy(proxy.getProtocol(), proxy.getHost(), proxy.getPort(), login),
            proxy.getNonProxyHosts());
      }
    }
    var logins = new DefaultAuthenticationSelector();
    for (Server server : decrypted.getServers()) {
      logins.add(server.getId(), createLogin(server.getUsername(), server.getPassword()));
    }
    String localRepository = settings.getLocalRepository();
    session
        .withLocalRepositoryBaseDirectories(
            localRepository == null
                ? userDirectory.resolve("repository")
                : Path.of(localRepository))
        .setOffline(settings.isOffline())
        .setMirrorSelector(mirrors)
        .setProxySelector(proxies)
        .setAuthenticationSelector(logins);
  }

  private static RemoteRepository createRepository(String id, String url) {
    return new RemoteRepository.Builder(id, "default", url).build();
  }

  private static RepositoryPolicy convertPolicy(
      org.apache.maven.settings.@Nullable RepositoryPolicy policy) {
    return policy == null
        ? new RepositoryPolicy()
        : new RepositoryPolicy(
            policy.isEnabled(),
            Objects.requireNonNullElse(
                policy.getUpdatePolicy(), RepositoryPolicy.UPDATE_POLICY_DAILY),
            Objects.requireNonNullElse(
                policy.getChecksumPolicy(), RepositoryPolicy.CHECKSUM_POLICY_WARN));
  }

  private static Authentication createLogin(String userName, String password) {
    return new AuthenticationBuilder().addUsername(userName).addPassword(password).build();
  }
}
