package dev.millrace.engine.javajob;

import dev.millrace.api.Job;
import dev.millrace.api.TextAccess;
import dev.millrace.engine.collection.EnumHashes;
import dev.millrace.engine.collection.OrderedFactories;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/** Gives a job its jar, the API and the JDK, but neither the engine nor the engine's libraries. */
public sealed class JobClassLoader extends URLClassLoader
    permits RewritingClassLoader, TrackingClassLoader {
  /** Identifies the job's frames in a stack trace. */
  static final String NAME = "job";

  public JobClassLoader(Path jar) throws MalformedURLException {
    this(jar.toUri().toURL());
  }

  JobClassLoader(URL... jars) {
    super(NAME, jars, ClassLoader.getPlatformClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.startsWith("java.time.")) {
      EnumHashes.assignCalendarHashes();
    }
    return super.loadClass(name, resolve);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String packageName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
    if (packageName.equals(Job.class.getPackageName())
        && !name.equals(TextAccess.class.getName())) {
      return Job.class.getClassLoader().loadClass(name);
    }
    if (name.equals(OrderedFactories.class.getName())) {
      return OrderedFactories.class;
    }
    if (name.equals(EnumHashes.class.getName())) {
      return EnumHashes.class;
    }
    return findJobClass(name, packageName);
  }

  Class<?> findJobClass(String name, String packageName) throws ClassNotFoundException {
    return super.findClass(name);
  }
}
