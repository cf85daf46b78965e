package com.acme

import dev.millrace.api.*

enum class Size { SMALL, LARGE }

data class Segment(val words: Set<String>, val size: Size)

object Separators {
  val comma: Regex by lazy { Regex(",") }
}

class KotlinJob : Job<String, String> {
  companion object {
    private val lengths = HashMap<String, Int>()
  }

  override fun map(line: Line, output: Emitter<String, String>) {
    val words = line.toString().split(Separators.comma)
    val segment = Segment(words.toHashSet(), if (words.size > 2) Size.LARGE else Size.SMALL)
    val weight = when (segment.size) { Size.SMALL -> 1; Size.LARGE -> 2 }
    output.emit(segment.toString(), "${weight * lengths.getOrPut(words[0]) { words[0].length }}")
  }

  override fun reduce(key: String, values: Iterable<String>, output: Output) {
    output.write(values.groupingBy { it }.eachCountTo(HashMap()).toString())
  }
}
