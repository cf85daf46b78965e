rootProject.name = "word-count"
