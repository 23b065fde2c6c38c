// Reads a CAR v1 file, and checks the hash of each block.

import { Link, decodeCbor } from './cbor.js';
import { ByteReader, computeSha256, formatCid } from './encoding.js';

/** CID version 1, the DAG-CBOR codec, and a SHA-256 digest of 32 bytes. */
const CID_PREFIX = [0x01, 0x71, 0x12, 0x20];
const CID_BYTE_COUNT = 36;
const MAX_VARINT_BYTES = 4;

/** Reads a section that has a varint length prefix. @param {ByteReader} reader */
function readSection(reader) {
  let byteCount = 0;
  for (let index = 0; index < MAX_VARINT_BYTES; index++) {
    const [byte] = reader.readBytes(1);
    byteCount |= (byte & 0x7f) << (7 * index);
    if (byte < 0x80) return reader.readBytes(byteCount);
  }
  throw new Error(`A CAR section length has more than ${MAX_VARINT_BYTES} bytes.`);
}

/** Verified blocks, and the CID of the first root. */
export class BlockSet {
  /** @param {string} rootCid @param {Map<string, Bytes>} blocks */
  constructor(rootCid, blocks) {
    this.rootCid = rootCid;
    this.blocks = blocks;
  }

  /** @param {string} cid */
  getBlock(cid) {
    const block = this.blocks.get(cid);
    if (!block) throw new Error(`The proof lacks the block ${cid}.`);
    return block;
  }
}

/** @param {Bytes} bytes */
export async function readCar(bytes) {
  const reader = new ByteReader(bytes);
  const header = decodeCbor(readSection(reader));
  if (header?.version !== 1 || !(header.roots?.[0] instanceof Link)) throw new Error('The proof is not a CAR v1 file with a root.');
  const blocks = new Map();
  while (reader.remainingCount > 0) {
    const section = readSection(reader);
    const [cid, block] = [formatCid(section.subarray(0, CID_BYTE_COUNT)), section.subarray(CID_BYTE_COUNT)];
    const computedCid = formatCid(Uint8Array.of(...CID_PREFIX, ...(await computeSha256(block))));
    if (cid !== computedCid) throw new Error(`The block ${cid} hashes to ${computedCid}.`);
    blocks.set(cid, block);
  }
  return new BlockSet(header.roots[0].$link, blocks);
}
