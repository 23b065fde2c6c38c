// Conversions between bytes, integers and text.

const BASE32_ALPHABET = 'abcdefghijklmnopqrstuvwxyz234567';
const BASE58_ALPHABET = '123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz';

/** Reads a big-endian integer. @param {Bytes} bytes */
export function decodeInteger(bytes) {
  return bytes.reduce((value, byte) => (value << 8n) | BigInt(byte), 0n);
}

/** Writes a big-endian integer. @param {bigint} value @param {number} byteCount */
export function encodeInteger(value, byteCount) {
  return Uint8Array.from({ length: byteCount }, (_, index) => Number((value >> BigInt(8 * (byteCount - 1 - index))) & 0xffn));
}

/** @param {string} text */
export function decodeBase58Integer(text) {
  return [...text].reduce((value, character) => {
    const digit = BASE58_ALPHABET.indexOf(character);
    if (digit < 0) throw new Error(`"${character}" is not a base58 digit.`);
    return value * 58n + BigInt(digit);
  }, 0n);
}

/** bytes must not start with zero. @param {Bytes} bytes */
export function formatBase58(bytes) {
  let text = '';
  for (let value = decodeInteger(bytes); value > 0n; value /= 58n) text = BASE58_ALPHABET[Number(value % 58n)] + text;
  return text;
}

/** @param {Bytes} bytes */
export function formatBase64Url(bytes) {
  return btoa(formatBinaryString(bytes)).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
}

/** @param {string} text */
export function decodeBase64Url(text) {
  return Uint8Array.from(atob(text.replaceAll('-', '+').replaceAll('_', '/')), (character) => character.charCodeAt(0));
}

/** Returns one character per byte, so string order is byte order. @param {Bytes} bytes */
export function formatBinaryString(bytes) {
  return Array.from(bytes, (byte) => String.fromCharCode(byte)).join('');
}

/** Returns the base32 form of a binary CID. @param {Bytes} bytes */
export function formatCid(bytes) {
  const bits = Array.from(bytes, (byte) => byte.toString(2).padStart(8, '0')).join('');
  return 'b' + bits.replace(/.{1,5}/g, (group) => BASE32_ALPHABET[parseInt(group.padEnd(5, '0'), 2)]);
}

/** @param {Bytes} bytes */
export async function computeSha256(bytes) {
  return crypto.subtle ? new Uint8Array(await crypto.subtle.digest('SHA-256', bytes)) : (await import('./sha256.js')).computeSha256InScript(bytes);
}

/** A position in a byte array that cannot pass its end. */
export class ByteReader {
  offset = 0;

  /** @param {Bytes} bytes */
  constructor(bytes) {
    this.bytes = bytes;
  }

  get remainingCount() {
    return this.bytes.length - this.offset;
  }

  /** @param {number} byteCount */
  readBytes(byteCount) {
    if (byteCount > this.remainingCount) throw new Error(`The data is truncated: expected ${byteCount} bytes, found ${this.remainingCount}.`);
    this.offset += byteCount;
    return this.bytes.subarray(this.offset - byteCount, this.offset);
  }
}
