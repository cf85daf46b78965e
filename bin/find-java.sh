# shellcheck shell=bash
# Source this file, then call find_java_home. It exports JAVA_HOME as the directory of a JDK of
# version 25 or later, or prints how to install one and returns 1.

MILLRACE_JAVA_VERSION=25

# Sets jdk_version to the feature version of the JDK in directory $1, or to 0 if it is not a JDK,
# and jdk_release to its full version. Reading the release file takes no JVM start.
read_jdk_version() {
  jdk_version=0
  [[ -n $1 && -x $1/bin/java && -x $1/bin/javac && -r $1/release ]] || return 0
  local line pattern='^JAVA_VERSION="(([0-9]+)[^"]*)'
  while IFS= read -r line || [[ -n $line ]]; do
    # shellcheck disable=SC2034 # The launcher reads jdk_release.
    if [[ $line =~ $pattern ]]; then jdk_release=${BASH_REMATCH[1]} jdk_version=${BASH_REMATCH[2]}; fi
  done <"$1/release"
}

find_java_home() {
  local jdk_version candidate path_home='' newer_home=''
  if [[ -n ${MILLRACE_JAVA_HOME:-} ]]; then
    read_jdk_version "$MILLRACE_JAVA_HOME"
    if ((jdk_version < MILLRACE_JAVA_VERSION)); then
      echo "millrace: MILLRACE_JAVA_HOME=$MILLRACE_JAVA_HOME is not a JDK of version $MILLRACE_JAVA_VERSION or later." >&2
      return 1
    fi
    export JAVA_HOME=$MILLRACE_JAVA_HOME
    return 0
  fi

  if candidate=$(command -v javac); then
    path_home=$(readlink -f "$candidate")
    path_home=${path_home%/bin/javac}
  fi
  for candidate in "${JAVA_HOME:-}" "$path_home" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* \
    /opt/java/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    "${HOME:-}"/.local/share/mise/installs/java/* "${HOME:-}"/.asdf/installs/java/* \
    {"${HOME:-}",}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    read_jdk_version "$candidate"
    if ((jdk_version == MILLRACE_JAVA_VERSION)); then
      export JAVA_HOME=$candidate
      return 0
    elif ((jdk_version > MILLRACE_JAVA_VERSION)) && [[ -z $newer_home ]]; then
      newer_home=$candidate
    fi
  done
  if [[ -n $newer_home ]]; then
    read_jdk_version "$newer_home"
    export JAVA_HOME=$newer_home
    return 0
  fi

  cat >&2 <<MESSAGE
millrace: no JDK of version $MILLRACE_JAVA_VERSION or later was found (a JRE is not enough). Install one:
  Debian, Ubuntu:  sudo apt install openjdk-$MILLRACE_JAVA_VERSION-jdk-headless
  Fedora, RHEL:    sudo dnf install java-$MILLRACE_JAVA_VERSION-openjdk-devel
  macOS:           brew install --cask temurin@$MILLRACE_JAVA_VERSION
  Any system:      https://adoptium.net/temurin/releases/?version=$MILLRACE_JAVA_VERSION
If it is installed in another directory, set JAVA_HOME to that directory.
MESSAGE
  return 1
}
