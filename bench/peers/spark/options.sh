# JVM options that the Spark driver, executors and daemons share.
jvm_options=(
  -XX:+UseParallelGC -XX:+UseTransparentHugePages --add-modules=jdk.incubator.vector
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -Dio.netty.tryReflectionSetAccessible=true
  -Dlog4j2.configurationFile="$peer_directory/log4j2.properties"
)
for package in java.lang java.lang.invoke java.lang.reflect java.io java.net java.nio java.util \
    java.util.concurrent java.util.concurrent.atomic jdk.internal.ref sun.nio.ch sun.nio.cs sun.util.calendar; do
  jvm_options+=("--add-opens=java.base/$package=ALL-UNNAMED")
done
