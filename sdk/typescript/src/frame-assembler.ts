import { BinaryReader } from "@bufbuild/protobuf/wire";
import * as protocol from "./protocol.ts";

const MAX_SAFE_INTEGER = BigInt(Number.MAX_SAFE_INTEGER);

/** Another client chooses the client_seq of its edits, and one above 2^53 must not fail every read. */
class SaturatingReader extends BinaryReader {
  override uint64(): bigint {
    const value = BigInt(super.uint64());
    return value > MAX_SAFE_INTEGER ? MAX_SAFE_INTEGER : value;
  }
}

/** Returns the concatenation of `parts`, which have `byteCount` bytes. */
export function concatenateParts(parts: Uint8Array[], byteCount: number): Uint8Array<ArrayBuffer> {
  const result = new Uint8Array(byteCount);
  let offset = 0;
  for (const part of parts) {
    result.set(part, offset);
    offset += part.length;
  }
  return result;
}

/** Decodes ServerFrames that a node has cut into parts at arbitrary offsets. */
export class FrameAssembler {
  private parts: Uint8Array[] = [];
  private byteCount = 0;
  /** The size of the incomplete message with its header, or 0 while that header is incomplete. */
  private expectedBytes = 0;
  /** The data of the Fragments of an incomplete frame. */
  private fragments: Uint8Array[] = [];

  get hasIncompleteMessage(): boolean {
    return this.byteCount > 0 || this.fragments.length > 0;
  }

  /** Returns the messages that `part` completes. */
  addPart(part: Uint8Array): protocol.ServerMessage[] {
    this.parts.push(part);
    this.byteCount += part.length;
    if (this.byteCount < this.expectedBytes) return [];

    const data = this.parts.length === 1 ? part : concatenateParts(this.parts, this.byteCount);
    let end = 0;
    for (;;) {
      this.expectedBytes = measureMessage(data, end);
      if (this.expectedBytes === 0 || end + this.expectedBytes > data.length) break;
      end += this.expectedBytes;
    }
    this.byteCount = data.length - end;
    this.parts = this.byteCount > 0 ? [data.slice(end)] : [];
    return decodeFrame(data.subarray(0, end)).flatMap((message) =>
      message.fragment ? this.addFragment(message.fragment) : message,
    );
  }

  private addFragment({ data, remainingBytes }: protocol.Fragment): protocol.ServerMessage[] {
    this.fragments.push(data);
    if (remainingBytes > 0) return [];

    const fragments = this.fragments.splice(0);
    // An empty fragment abandons the frame.
    if (data.length === 0) return [];
    const byteCount = fragments.reduce((sum, fragment) => sum + fragment.length, 0);
    return decodeFrame(concatenateParts(fragments, byteCount));
  }
}

function decodeFrame(data: Uint8Array): protocol.ServerMessage[] {
  return protocol.ServerFrame.decode(new SaturatingReader(data)).messages;
}

/** Returns the size of the tag, length and message at `offset`, or 0 if the length is incomplete. */
function measureMessage(data: Uint8Array, offset: number): number {
  let length = 0;
  for (let index = offset + 1, scale = 1; index < data.length; index++, scale *= 0x80) {
    length += (data[index]! & 0x7f) * scale;
    if (data[index]! < 0x80) return index + 1 - offset + length;
  }
  return 0;
}
