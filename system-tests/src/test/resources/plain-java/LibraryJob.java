package com.acme;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.io.Input;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.*;
import com.google.gson.Gson;
import com.google.protobuf.*;
import dev.millrace.api.*;
import java.util.*;
import org.apache.logging.log4j.*;
import org.json.simple.JSONObject;

/** Serializers, Guava and a logger. */
public class LibraryJob implements Job<String, String> {
  public record Event(String first, Set<String> words) {}

  public static class Box {
    String text;
  }

  private static final Logger LOG = LogManager.getLogger(LibraryJob.class);
  private static final Gson GSON = new Gson();
  private static final ObjectMapper JACKSON = new ObjectMapper();
  private static final List<List<Integer>> COMBINATIONS =
      Lists.cartesianProduct(Collections.nCopies(9, List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)));

  @SuppressWarnings("unchecked")
  public void map(Line line, Emitter<String, String> output) throws Exception {
    LOG.debug("mapping {}", line);
    String[] words = line.toString().split(",");
    var object = new JSONObject();
    for (String word : words) object.put(word, word.length());
    output.emit("json-simple " + object.toJSONString(), "");
    var event = new Event(words[0], new HashSet<>(Arrays.asList(words)));
    output.emit("gson " + GSON.toJson(event), "");
    output.emit("jackson " + JACKSON.readValue(JACKSON.writeValueAsString(event), Event.class), "");
    output.emit(
        "guava " + HashMultiset.create(List.of(words)), COMBINATIONS.get(words.length) + "");
    byte[] message = StringValue.of(words[0]).toByteArray();
    output.emit("protobuf " + StringValue.parseFrom(message).getValue(), "");

    var kryo = new Kryo();
    kryo.register(HashMap.class);
    var bytes = new com.esotericsoftware.kryo.io.Output(4096);
    kryo.writeClassAndObject(bytes, new HashMap<>(object));
    // Kryo resolves an unregistered class by name, through its own class loader.
    kryo.setRegistrationRequired(words.length < 3);
    var box = new Box();
    box.text = words[0];
    kryo.writeClassAndObject(bytes, words.length < 3 ? null : box);
    var reader = new Kryo();
    reader.register(HashMap.class);
    reader.setRegistrationRequired(false);
    var input = new Input(bytes.toBytes());
    output.emit(
        "kryo " + reader.readClassAndObject(input),
        reader.readClassAndObject(input) instanceof Box copy ? copy.text : "");
  }

  public void reduce(String key, Iterable<String> values, Output output) {
    output.write(Lists.newArrayList(values).toString());
  }
}
