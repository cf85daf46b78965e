# Sourced by each peer's scripts. Downloads the peer's jars and compiles its jobs on first use.
#
# Every peer has a script `serve JOB INPUT PARTITION_COUNT SCRATCH_DIRECTORY [-Dname=value...]` that
# prints "ready", reads an output directory from stdin, runs the job, prints "done SECONDS", and
# repeats until stdin ends. `serve --build` only builds.
set -euo pipefail
unset PYTHONUNBUFFERED # Millrace removes it too: it costs a system call for each line.
peer_directory=$(cd "$(dirname "$0")" && pwd)
root_directory=$(cd "$peer_directory/../../.." && pwd)
: "${JAVA_HOME:?set JAVA_HOME to a JDK 25}"
jar_directory=$peer_directory/target/jars
jobs_jar=$peer_directory/target/jobs.jar
thread_count=$(env -u OMP_NUM_THREADS nproc)

if [[ ! -f $jobs_jar || ${1:-} == --build ]]; then
  [[ -f $jobs_jar ]] || "$root_directory/mvnw" -B -q -f "$peer_directory/pom.xml" \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies \
    -DincludeScope=runtime -DoutputDirectory="$jar_directory" >&2
  "$JAVA_HOME/bin/javac" --release 17 -proc:none -cp "$jar_directory/*" \
    -d "$peer_directory/target/classes" "$peer_directory"/src/*.java
  "$JAVA_HOME/bin/jar" cf "$jobs_jar" -C "$peer_directory/target/classes" .
fi
[[ ${1:-} != --build ]] || exit 0
