<!-- Hadoop's FsShell does not start without this file. -->
<configuration/>
