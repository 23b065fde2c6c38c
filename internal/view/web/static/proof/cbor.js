// Decodes and encodes DAG-CBOR. Every input is identified by its hash, so canonical form is not checked.

import { ByteReader, decodeInteger, encodeInteger, formatBinaryString, formatCid } from './encoding.js';

const [UNSIGNED, NEGATIVE, BYTES, TEXT, ARRAY, MAP, TAG, SIMPLE] = [0, 1, 2, 3, 4, 5, 6, 7];
const SIMPLE_VALUES = new Map([[20, false], [21, true], [22, null]]);
const CID_TAG = 42;
const MAX_DEPTH = 128;
const textDecoder = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });

/** A CID, which no decoded map can be mistaken for. */
export class Link {
  /** @param {string} cid */
  constructor(cid) {
    this.$link = cid;
  }
}

/** @param {ByteReader} reader */
function readHead(reader) {
  const [initialByte] = reader.readBytes(1);
  const [majorType, info] = [initialByte >> 5, initialByte & 31];
  if (info > 27 || (majorType === SIMPLE && !SIMPLE_VALUES.has(info))) throw new Error(`The CBOR byte ${initialByte} is not allowed.`);
  return { majorType, argument: info < 24 ? info : Number(decodeInteger(reader.readBytes(1 << (info - 24)))) };
}

/** @param {ByteReader} reader @param {number} entryCount @param {number} depth */
function readMap(reader, entryCount, depth) {
  const map = Object.create(null);
  for (let index = 0; index < entryCount; index++) {
    const key = readValue(reader, depth);
    if (typeof key !== 'string' || key in map) throw new Error('A CBOR map key is repeated, or is not text.');
    map[key] = readValue(reader, depth);
  }
  return map;
}

/** @param {ByteReader} reader @param {number} tag @param {number} depth */
function readLink(reader, tag, depth) {
  const bytes = readValue(reader, depth);
  if (tag !== CID_TAG || !(bytes instanceof Uint8Array) || bytes[0] !== 0) throw new Error(`The CBOR tag ${tag} is not a CID.`);
  return new Link(formatCid(bytes.slice(1)));
}

/** @param {ByteReader} reader @param {number} depth @returns {any} */
function readValue(reader, depth) {
  if (depth > MAX_DEPTH) throw new Error(`The CBOR is nested deeper than ${MAX_DEPTH} levels.`);
  const { majorType, argument } = readHead(reader);
  switch (majorType) {
    case UNSIGNED: return argument;
    case NEGATIVE: return -1 - argument;
    case BYTES: return reader.readBytes(argument);
    case TEXT: return textDecoder.decode(reader.readBytes(argument));
    case ARRAY:
      if (argument > reader.remainingCount) throw new Error(`A CBOR array of ${argument} elements is truncated.`);
      return Array.from({ length: argument }, () => readValue(reader, depth + 1));
    case MAP: return readMap(reader, argument, depth + 1);
    case TAG: return readLink(reader, argument, depth + 1);
    default: return SIMPLE_VALUES.get(argument);
  }
}

/** @param {Bytes} bytes */
export function decodeCbor(bytes) {
  const reader = new ByteReader(bytes);
  const value = readValue(reader, 0);
  if (reader.remainingCount > 0) throw new Error(`${reader.remainingCount} bytes follow the CBOR value.`);
  return value;
}

/** @param {number} majorType @param {number} length */
function encodeHead(majorType, length) {
  if (length < 24) return [(majorType << 5) | length];
  const sizeLog = length < 1 << 8 ? 0 : length < 1 << 16 ? 1 : 2;
  return [(majorType << 5) | (24 + sizeLog), ...encodeInteger(BigInt(length), 1 << sizeLog)];
}

/** @param {any} value @returns {number[]} */
function encodeValue(value) {
  if (value === null) return [0xf6];
  if (Array.isArray(value)) return [...encodeHead(ARRAY, value.length), ...value.flatMap(encodeValue)];
  if (typeof value === 'string') {
    const bytes = new TextEncoder().encode(value);
    return [...encodeHead(TEXT, bytes.length), ...bytes];
  }
  if (typeof value !== 'object') throw new Error(`The value ${value} is not text, null, an array or a map.`);
  // The order of the encoded keys is that of DAG-CBOR: by length, and then by bytes.
  const entries = Object.entries(value).map((entry) => entry.flatMap(encodeValue));
  entries.sort((first, second) => first.map((byte, index) => byte - second[index]).find(Boolean) ?? 0);
  return [...encodeHead(MAP, entries.length), ...entries.flat()];
}

/** Encodes the kinds of JSON value that a directory operation has. @param {any} value */
export function encodeCbor(value) {
  return Uint8Array.from(encodeValue(value));
}

/** Returns the encoding of a map of fewer than 24 entries, without the entry of key. @param {Bytes} bytes @param {string} key */
export function removeMapEntry(bytes, key) {
  const reader = new ByteReader(bytes);
  if (readHead(reader).majorType !== MAP || reader.offset !== 1) throw new Error('Expected a CBOR map of fewer than 24 entries.');
  while (reader.remainingCount > 0) {
    const entryOffset = reader.offset;
    const entryKey = readValue(reader, 1);
    readValue(reader, 1);
    if (entryKey === key) return Uint8Array.from([bytes[0] - 1, ...bytes.subarray(1, entryOffset), ...bytes.subarray(reader.offset)]);
  }
  throw new Error(`The CBOR map has no entry "${key}".`);
}

/** Reports whether json is the AT Protocol JSON form of a decoded value. @param {any} value @param {any} json @returns {boolean} */
export function matchesJson(value, json) {
  if (value instanceof Uint8Array) return matchesJson({ $bytes: btoa(formatBinaryString(value.slice())).replace(/=+$/, '') }, json);
  if (value === null || json === null || typeof value !== 'object' || typeof json !== 'object') return value === json;
  const keys = Object.keys(value);
  // A view marks a legacy blob whose cid is no CID.
  if (json.$invalid === true && keys.join() === 'cid,mimeType') return matchesJson({ ...value, $invalid: true }, json);
  return Array.isArray(value) === Array.isArray(json)
    && keys.length === Object.keys(json).length
    && keys.every((key) => Object.hasOwn(json, key) && matchesJson(value[key], json[key]));
}
