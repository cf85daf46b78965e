package dev.millrace.engine.javajob;

import java.util.function.BiConsumer;

/** Defines a job's own classes, and records their initial static state. */
final class TaskClassLoader extends ClassPathLoader implements BiConsumer<Class<?>, Boolean> {
  static {
    registerAsParallelCapable();
  }

  final StaticState staticState;
  private final LibraryClassLoader libraries;

  TaskClassLoader(LibraryClassLoader libraries) {
    super(libraries.classPath);
    this.libraries = libraries;
    staticState = new StaticState(classPath);
  }

  /**
   * Called at the start and the end of the initializer of {@code type}, by the code of {@link
   * InitializerHook}.
   */
  @Override
  public void accept(Class<?> type, Boolean hasEnded) {
    if (hasEnded) {
      staticState.addInitializedClass(type);
    } else {
      staticState.addInitializingClass(type);
    }
  }

  @Override
  void bindLibraries() {
    libraries.bindLibraries();
  }

  /** Skips this loader's lock and parent for a library's or the JDK's class. */
  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return classPath.isReloaded(name) ? super.loadClass(name, resolve) : libraries.loadClass(name);
  }

  @Override
  Class<?> findJobClass(String name) throws ClassNotFoundException {
    JobClassPath.Definition definition = classPath.readDefinition(name);
    Class<?> type = defineJobClass(name, definition);
    switch (definition.tracking()) {
      case INITIALIZER_HOOK -> {}
      case NO_INITIALIZER -> staticState.addClassWithoutInitializer(type);
      case NONE -> staticState.addUntrackedClass(name);
    }
    return type;
  }
}
