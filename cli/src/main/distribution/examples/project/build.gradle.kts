// gradle jar && millrace run build/libs/word-count.jar ...
plugins { java }

// Where the release archive is unpacked, such as /opt/millrace.
val millraceHome = file("../..")

repositories {
  maven { url = millraceHome.resolve("repository").toURI() }
  mavenCentral()
}

dependencies { compileOnly("dev.millrace:millrace-api:@VERSION@") }

tasks.compileJava { options.release = 17 }
