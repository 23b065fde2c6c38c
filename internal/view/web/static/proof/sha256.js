// SHA-256 (FIPS 180-4) for a page without HTTPS, which has no WebCrypto.

const BLOCK_BYTES = 64;

/** Returns the first 32 fractional bits of a root of each of the first primes. @param {number} count @param {(prime: number) => number} computeRoot */
function deriveConstants(count, computeRoot) {
  /** @type {number[]} */
  const primes = [];
  for (let candidate = 2; primes.length < count; candidate++) if (primes.every((prime) => candidate % prime)) primes.push(candidate);
  return Int32Array.from(primes, (prime) => (computeRoot(prime) % 1) * 2 ** 32);
}

const ROUND_CONSTANTS = deriveConstants(64, Math.cbrt);
const rotateRight = (/** @type {number} */ word, /** @type {number} */ bitCount) => (word >>> bitCount) | (word << (32 - bitCount));

/** @param {Int32Array} state @param {DataView} blocks */
function compressBlocks(state, blocks) {
  const words = new Int32Array(64);
  for (let offset = 0; offset < blocks.byteLength; offset += BLOCK_BYTES) {
    let [a, b, c, d, e, f, g, h] = state;
    for (let index = 0; index < 64; index++) {
      if (index < 16) words[index] = blocks.getInt32(offset + 4 * index);
      else {
        const [x, y] = [words[index - 15], words[index - 2]];
        words[index] = words[index - 16] + words[index - 7] + (rotateRight(x, 7) ^ rotateRight(x, 18) ^ (x >>> 3)) + (rotateRight(y, 17) ^ rotateRight(y, 19) ^ (y >>> 10));
      }
      const t1 = h + (rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25)) + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[index] + words[index];
      const t2 = (rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
      h = g; g = f; f = e; e = (d + t1) | 0; d = c; c = b; b = a; a = (t1 + t2) | 0;
    }
    [a, b, c, d, e, f, g, h].forEach((word, index) => (state[index] += word));
  }
}

/** @param {Bytes} bytes */
export function computeSha256InScript(bytes) {
  const [state, tailLength] = [deriveConstants(8, Math.sqrt), bytes.length % BLOCK_BYTES];
  compressBlocks(state, new DataView(bytes.buffer, bytes.byteOffset, bytes.length - tailLength));
  const tail = new Uint8Array(tailLength < BLOCK_BYTES - 8 ? BLOCK_BYTES : 2 * BLOCK_BYTES);
  tail.set([...bytes.subarray(bytes.length - tailLength), 0x80]);
  const tailView = new DataView(tail.buffer);
  tailView.setBigUint64(tail.length - 8, 8n * BigInt(bytes.length));
  compressBlocks(state, tailView);
  return Uint8Array.from({ length: 32 }, (_, index) => state[index >> 2] >> (24 - 8 * (index % 4)));
}
