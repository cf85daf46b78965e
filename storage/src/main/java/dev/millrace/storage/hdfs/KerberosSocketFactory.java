package dev.millrace.storage.hdfs;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.Socket;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.net.StandardSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Selects an RPC client that refuses every server without Kerberos. Hadoop shares one RPC client
 * for each class of socket factory, with the settings of its first user, so a setting alone would
 * be ignored. The sockets come from the site's own factory.
 */
final class KerberosSocketFactory extends StandardSocketFactory implements Configurable {
  private static final String FACTORY_KEY = "hadoop.rpc.socket.factory.class.default";
  private static final String DELEGATE_KEY = "millrace.rpc.socket.factory.class.delegate";

  private @Nullable Configuration configuration;

  /** Makes the clients of {@code configuration} refuse simple authentication. */
  static void requireKerberos(Configuration configuration) {
    String delegate = configuration.getTrimmed(FACTORY_KEY, "");
    configuration.set(
        DELEGATE_KEY, delegate.isEmpty() ? StandardSocketFactory.class.getName() : delegate);
    configuration.set(FACTORY_KEY, KerberosSocketFactory.class.getName());
    configuration.setBoolean("ipc.client.fallback-to-simple-auth-allowed", false);
  }

  @Override
  public Socket createSocket() throws IOException {
    return NetUtils.getSocketFactoryFromProperty(getConf(), getConf().get(DELEGATE_KEY))
        .createSocket();
  }

  @Override
  public void setConf(Configuration configuration) {
    this.configuration = configuration;
  }

  @Override
  public Configuration getConf() {
    return requireNonNull(configuration);
  }
}
