// Elliptic curve arithmetic for K-256, which WebCrypto lacks. It is not constant-time, so it must only
// receive public values. See journal/decisions/web-provenance.md.

/** @typedef {{name: string, p: bigint, a: bigint, b: bigint, n: bigint}} Curve y² = x³ + ax + b modulo p, of prime order n. */
/** @typedef {{x: bigint, y: bigint}} Point The point at infinity is undefined. */

/** @type {Curve} */
export const K256 = {
  name: 'K-256',
  p: 2n ** 256n - 2n ** 32n - 977n,
  a: 0n,
  b: 7n,
  n: 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141n,
};

/** @type {Curve} */
export const P256 = {
  name: 'P-256',
  p: 2n ** 256n - 2n ** 224n + 2n ** 192n + 2n ** 96n - 1n,
  a: -3n,
  b: 0x5ac635d8aa3a93e7b3ebbd55769886bc651d06b0cc53b0f63bce3c3e27d2604bn,
  n: 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n,
};

const K256_GENERATOR = decompressPoint(K256, 0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798n, false);

/** @param {bigint} value @param {bigint} modulus */
function reduceModulo(value, modulus) {
  return ((value % modulus) + modulus) % modulus;
}

/** @param {bigint} base @param {bigint} exponent @param {bigint} modulus */
function computePower(base, exponent, modulus) {
  let result = 1n;
  for (const bit of exponent.toString(2)) result = (result * result * (bit === '1' ? base : 1n)) % modulus;
  return result;
}

/** Uses the extended Euclidean algorithm. @param {bigint} value Not a multiple of modulus. @param {bigint} modulus A prime. */
function computeInverse(value, modulus) {
  let [remainder, nextRemainder, coefficient, nextCoefficient] = [modulus, reduceModulo(value, modulus), 0n, 1n];
  while (nextRemainder !== 0n) {
    const quotient = remainder / nextRemainder;
    [remainder, nextRemainder] = [nextRemainder, remainder - quotient * nextRemainder];
    [coefficient, nextCoefficient] = [nextCoefficient, coefficient - quotient * nextCoefficient];
  }
  return reduceModulo(coefficient, modulus);
}

/** @param {Curve} curve @param {bigint} x @param {boolean} isOddY @returns {Point} */
export function decompressPoint({ name, p, a, b }, x, isOddY) {
  const square = reduceModulo(x ** 3n + a * x + b, p);
  // This is a square root, if one exists, because p = 3 modulo 4 for both curves.
  const y = computePower(square, (p + 1n) / 4n, p);
  if (x >= p || (y * y) % p !== square) throw new Error(`The signing key is not a point on ${name}.`);
  return { x, y: (y % 2n === 1n) === isOddY ? y : p - y };
}

/** @param {Point | undefined} first @param {Point | undefined} second @returns {Point | undefined} */
function addK256Points(first, second) {
  if (!first || !second) return first ?? second;
  const { p } = K256;
  if (first.x === second.x && first.y !== second.y) return undefined;
  const slope = first.x === second.x
    ? 3n * first.x ** 2n * computeInverse(2n * first.y, p)
    : (second.y - first.y) * computeInverse(second.x - first.x, p);
  const x = reduceModulo(slope ** 2n - first.x - second.x, p);
  return { x, y: reduceModulo(slope * (first.x - x) - first.y, p) };
}

/** ECDSA verification. r and s must be in [1, n). @param {Point} key @param {bigint} digest @param {bigint} r @param {bigint} s */
export function verifyK256(key, digest, r, s) {
  const inverse = computeInverse(s, K256.n);
  const [generatorScalar, keyScalar] = [(digest * inverse) % K256.n, (r * inverse) % K256.n];
  /** @type {Point | undefined} */
  let sum;
  for (let bit = 1n << 255n; bit > 0n; bit >>= 1n) {
    sum = addK256Points(sum, sum);
    if (generatorScalar & bit) sum = addK256Points(sum, K256_GENERATOR);
    if (keyScalar & bit) sum = addK256Points(sum, key);
  }
  return sum !== undefined && sum.x % K256.n === r;
}
