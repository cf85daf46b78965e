package dev.millrace.protocol.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;

/** The frame format: a big-endian 32-bit length, then one protobuf message. */
public final class Frames {
  /** The limit for a control message. */
  public static final int MAX_FRAME_BYTES = 64 << 20;

  private Frames() {}

  /** Reads one frame. Memory grows with the bytes received, not with the declared length. */
  public static <T> T readFrame(DataInputStream input, Parser<T> parser, int maxBytes)
      throws IOException {
    int length = input.readInt();
    checkLength(length, maxBytes);
    byte[] body = input.readNBytes(length);
    if (body.length < length) {
      throw new EOFException("a frame ended after " + body.length + " of " + length + " bytes");
    }
    return parser.parseFrom(body);
  }

  /** Writes one frame without flushing. */
  public static void writeFrame(DataOutputStream output, MessageLite message) throws IOException {
    int length = message.getSerializedSize();
    checkLength(length, MAX_FRAME_BYTES);
    output.writeInt(length);
    message.writeTo(output);
  }

  private static void checkLength(int length, int maxBytes) throws ProtocolException {
    if (length < 0 || length > maxBytes) {
      throw new ProtocolException(
          "a frame of "
              + Integer.toUnsignedString(length)
              + " bytes exceeds the limit of "
              + maxBytes);
    }
  }
}
