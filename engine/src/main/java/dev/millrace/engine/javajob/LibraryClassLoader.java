package dev.millrace.engine.javajob;

/** Defines a job's libraries, which its tasks in one process share. */
final class LibraryClassLoader extends ClassPathLoader {
  static {
    registerAsParallelCapable();
  }

  private volatile TaskClassLoader taskLoader;
  private volatile boolean hasResolvedOwnClass;

  LibraryClassLoader(JobClassPath classPath) {
    super(classPath);
    taskLoader = new TaskClassLoader(this);
  }

  TaskClassLoader getTaskLoader() {
    return taskLoader;
  }

  /**
   * Discards the job's own classes, unless a library has resolved one by name: the JVM would then
   * keep giving this loader the discarded class.
   */
  boolean tryReplaceTaskLoader() {
    if (hasResolvedOwnClass) {
      return false;
    }
    taskLoader.close();
    taskLoader = new TaskClassLoader(this);
    return true;
  }

  @Override
  Class<?> findJobClass(String name) throws ClassNotFoundException {
    if (!classPath.isReloaded(name)) {
      return defineJobClass(name, classPath.readDefinition(name));
    }
    Class<?> ownClass = taskLoader.loadClass(name);
    hasResolvedOwnClass = true;
    return ownClass;
  }

  @Override
  public void close() {
    taskLoader.close();
    super.close();
  }
}
