package dev.millrace.engine.javajob;

import dev.millrace.api.Job;
import dev.millrace.engine.bytecode.JarClasses;
import dev.millrace.engine.bytecode.PartialSplit;
import dev.millrace.engine.bytecode.SplitRewriter;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.net.MalformedURLException;
import java.nio.file.Path;

/** Defines a job's classes as {@link SplitRewriter} rewrites them. */
final class RewritingClassLoader extends JobClassLoader {
  private final JarClasses classes;
  private final ClassHierarchyResolver hierarchy =
      ClassHierarchyResolver.ofResourceParsing(this)
          .orElse(ClassHierarchyResolver.ofResourceParsing(Job.class.getClassLoader()));

  RewritingClassLoader(Path jar, JarClasses classes) throws MalformedURLException {
    super(jar);
    this.classes = classes;
  }

  @Override
  Class<?> findJobClass(String name, String packageName) throws ClassNotFoundException {
    if (name.equals(PartialSplit.class.getName())) {
      return PartialSplit.class;
    }
    ClassModel model = classes.findClass(name.replace('.', '/'));
    if (model == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] classFile = SplitRewriter.rewriteClass(model, hierarchy);
    return defineClass(name, classFile, 0, classFile.length);
  }
}
