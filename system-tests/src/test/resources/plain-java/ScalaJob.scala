package com.acme

import dev.millrace.api._
import scala.collection.mutable
import scala.jdk.CollectionConverters._

case class Segment(words: Set[String], first: String)

object Words {
  lazy val separator = ",".r
  val lengths = mutable.HashMap.empty[String, Int]
}

class ScalaJob extends Job[String, String] {
  override def map(line: Line, output: Emitter[String, String]): Unit = {
    val words = Words.separator.split(line.toString).toList
    val key = new java.util.HashSet[String](words.asJava).toString
    val length = Words.lengths.getOrElseUpdate(words.head, words.head.length)
    output.emit(key, s"${Segment(words.toSet, words.head).hashCode} $length")
  }

  override def reduce(key: String, values: java.lang.Iterable[String], output: Output): Unit =
    output.write(values.asScala.groupBy(identity).view.mapValues(_.size).toMap.toString)
}
