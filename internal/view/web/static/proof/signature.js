// Verifies AT Protocol signatures: ECDSA over SHA-256, in 64 bytes, with a low S.

import { K256, P256, decompressPoint, verifyK256 } from './curves.js';
import { computeSha256, decodeBase58Integer, decodeInteger, encodeInteger } from './encoding.js';

const CURVES_BY_MULTICODEC = new Map([[0xe701n, K256], [0x8024n, P256]]);
const MULTIKEY_LENGTH = 49;

/** Parses a multicodec prefix, a parity byte and an x coordinate in base58. @param {string} multikey */
export function parsePublicKey(multikey) {
  const value = multikey.length === MULTIKEY_LENGTH && multikey.startsWith('z') ? decodeBase58Integer(multikey.slice(1)) : 0n;
  const [curve, parity] = [CURVES_BY_MULTICODEC.get(value >> 264n), (value >> 256n) & 0xffn];
  if (!curve || (parity !== 2n && parity !== 3n)) throw new Error(`"${multikey}" is not a compressed K-256 or P-256 key.`);
  return { curve, point: decompressPoint(curve, BigInt.asUintN(256, value), parity === 3n) };
}

/** @param {ReturnType<typeof parsePublicKey>} key @param {Bytes} message @param {Bytes} signature */
export async function verifySignature({ curve, point }, message, signature) {
  if (signature.length !== 64) return false;
  const [r, s] = [signature.subarray(0, 32), signature.subarray(32)].map(decodeInteger);
  if (r === 0n || r >= curve.n || s === 0n || s > curve.n / 2n) return false;
  if (curve === K256) return verifyK256(point, decodeInteger(await computeSha256(message)), r, s);
  const uncompressed = Uint8Array.of(4, ...encodeInteger(point.x, 32), ...encodeInteger(point.y, 32));
  const algorithm = { name: 'ECDSA', namedCurve: 'P-256', hash: 'SHA-256' };
  return crypto.subtle.verify(algorithm, await crypto.subtle.importKey('raw', uncompressed, algorithm, false, ['verify']), signature, message);
}
