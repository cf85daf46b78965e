package dev.millrace.cli.compile;

import com.sun.source.util.JavacTask;
import com.sun.source.util.TaskEvent;
import com.sun.source.util.TaskListener;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import org.jspecify.annotations.Nullable;

/** Scans each top-level class of a compilation as soon as the compiler has resolved its types. */
abstract class AnalyzedTreeScanner extends TreePathScanner<@Nullable Void, @Nullable Void>
    implements TaskListener {
  final JavacTask task;
  final Trees trees;

  AnalyzedTreeScanner(JavacTask task) {
    this.task = task;
    trees = Trees.instance(task);
  }

  @Override
  public void finished(TaskEvent event) {
    TreePath path =
        event.getKind() == TaskEvent.Kind.ANALYZE ? trees.getPath(event.getTypeElement()) : null;
    if (path != null) {
      scan(path, null);
    }
  }
}
