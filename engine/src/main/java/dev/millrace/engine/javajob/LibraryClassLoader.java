package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.LoaderBoundCalls;
import dev.millrace.engine.bytecode.LoaderBoundServices;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;

/** Defines a job's libraries, which its tasks in one process share. */
final class LibraryClassLoader extends ClassPathLoader {
  static {
    registerAsParallelCapable();
  }

  /** Locks a database by a heartbeat in a file, without a lock of the operating system. */
  private static final String HSQLDB_LOCK_CLASS = "org.hsqldb.persist.LockFile";

  private volatile TaskClassLoader taskLoader;
  private volatile boolean isBoundToOwnClass;
  private volatile boolean usesJni;

  LibraryClassLoader(JobClassPath classPath) {
    super(classPath);
    taskLoader = new TaskClassLoader(this);
  }

  /** Returns whether a new copy of the libraries may conflict with this one. */
  boolean mayHoldExclusiveResource() {
    return usesJni
        || LoaderBoundServices.hasLockedFile(this)
        || findLoadedClass(HSQLDB_LOCK_CLASS) != null;
  }

  TaskClassLoader getTaskLoader() {
    return taskLoader;
  }

  /**
   * Discards the job's own classes, unless a library has resolved one by name or has one in a
   * member's type: the JVM would keep this loader bound to the discarded class.
   */
  boolean tryReplaceTaskLoader() {
    if (isBoundToOwnClass) {
      return false;
    }
    taskLoader.close();
    taskLoader = new TaskClassLoader(this);
    return true;
  }

  @Override
  void bindLibraries() {
    isBoundToOwnClass = true;
  }

  @Override
  Class<?> findJobClass(String name) throws ClassNotFoundException {
    if (!classPath.isReloaded(name)) {
      JobClassPath.Definition definition = classPath.readDefinition(name);
      Class<?> type = defineJobClass(name, definition);
      ClassModel model = ClassFile.of().parse(definition.classFile());
      if (LoaderBoundCalls.usesJni(model)) {
        usesJni = true;
      }
      if (classPath.ownClasses.occursInMembers(model)) {
        isBoundToOwnClass = true;
      }
      return type;
    }
    Class<?> ownClass = taskLoader.loadClass(name);
    isBoundToOwnClass = true;
    return ownClass;
  }

  @Override
  public void close() {
    taskLoader.close();
    super.close();
  }
}
