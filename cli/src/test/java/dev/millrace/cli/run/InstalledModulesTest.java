package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checksums that identify the modules which a Python job does not ship. */
class InstalledModulesTest extends LocalRunFixture {
  @Test
  void switchToAnotherEditableInstallFailsTheJob() throws IOException {
    for (String release : List.of("1", "2")) {
      Path sources = Files.createDirectories(directory.resolve(release + "/src"));
      Files.writeString(sources.resolve("rates.py"), "RATE = " + release);
      Files.writeString(
          Files.createDirectory(sources.resolveSibling("site-packages")).resolve("rates.pth"),
          sources + "\n");
    }
    Path link = Files.createSymbolicLink(directory.resolve("current"), Path.of("1"));
    writeInput("a", "x\ny\nz\n");
    Path job =
        writeFile(
            "job.py",
            """
            import os, site
            LINK = "%s"
            site.addsitedir(LINK + "/site-packages")
            import rates
            def map(line):
                yield line, rates.RATE
                if line == "y":
                    os.remove(LINK)
                    os.symlink("2", LINK)
            """
                .formatted(link));

    assertThat(captureError(1, job, "--reducers=0", "--split-size=2"))
        .contains("rates.pth changed while the job ran");
  }
}
