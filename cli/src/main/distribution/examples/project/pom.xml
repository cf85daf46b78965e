<?xml version="1.0" encoding="UTF-8"?>
<!-- mvn package && millrace run target/word-count.jar ... -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>word-count</artifactId>
  <version>1.0</version>

  <properties>
    <!-- Where the release archive is unpacked, such as /opt/millrace. -->
    <millrace.home>${project.basedir}/../..</millrace.home>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- The same sources give the same jar, so a repeated command reattaches to its job. -->
    <project.build.outputTimestamp>2027-01-01T00:00:00Z</project.build.outputTimestamp>
  </properties>

  <repositories>
    <repository>
      <id>millrace</id>
      <url>file://${millrace.home}/repository</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>dev.millrace</groupId>
      <artifactId>millrace-api</artifactId>
      <version>@VERSION@</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>word-count</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
    </plugins>
  </build>
</project>
