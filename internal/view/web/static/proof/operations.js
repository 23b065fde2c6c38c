// Verifies the operation log of a did:plc, so that the directory cannot forge its keys. It does no I/O.

import { encodeCbor } from './cbor.js';
import { computeSha256, decodeBase64Url, formatCid } from './encoding.js';
import { parsePublicKey, verifySignature } from './signature.js';

/** Version 1, DAG-CBOR, and a SHA-256 hash of 32 bytes. */
const CID_PREFIX = [0x01, 0x71, 0x12, 0x20];
const DID_HASH_LENGTH = 24;

export class InvalidLogError extends Error {}

/** Converts the legacy format. A tombstone has no fields. @param {any} operation */
function readData(operation) {
  const { type, signingKey, recoveryKey, handle, service, rotationKeys = [], verificationMethods, alsoKnownAs, services, prev } = operation;
  // A move that names the revision of an earlier one binds it to its own predecessor.
  const [, keptRev, boundPrev] = /^urn:mumble:rev:(\w{13})(?:\?prev=(\w+)&epoch=\w{13})?$/.exec(services?.mumble_move?.endpoint) ?? [];
  return type === 'create'
    ? { rotationKeys: [recoveryKey, signingKey], signingKey, alsoKnownAs: [`at://${handle.replace(/^(at|https?):\/\//, '')}`], endpoint: service }
    : { rotationKeys, signingKey: verificationMethods?.atproto, alsoKnownAs, endpoint: services?.atproto_pds?.endpoint, keptRev, hasOwnKeptRev: boundPrev === prev };
}

/** @param {any} operation @param {string[]} didKeys */
async function isSignedByAny({ sig, ...unsigned }, didKeys) {
  for (const didKey of didKeys) {
    if (await verifySignature(parsePublicKey(didKey.replace('did:key:', '')), encodeCbor(unsigned), decodeBase64Url(sig))) return true;
  }
  return false;
}

/** Returns the data of each operation, oldest first. @param {string} did @param {any[]} operations */
export function verifyOperations(did, operations) {
  return verifyChain(did, operations).catch((cause) => {
    throw cause instanceof InvalidLogError ? cause : new InvalidLogError(`The directory's log of ${did} has a malformed operation.`, { cause });
  });
}

/** @param {string} did @param {any[]} operations */
async function verifyChain(did, operations) {
  if (operations.length === 0) throw new InvalidLogError(`The directory's log of ${did} is empty.`);
  let previousCid = null;
  for (const [index, operation] of operations.entries()) {
    const hash = await computeSha256(encodeCbor(operation));
    const genesisDid = `did:plc:${formatCid(hash).slice(1, 1 + DID_HASH_LENGTH)}`;
    if (index === 0 && genesisDid !== did) throw new InvalidLogError(`The directory's log belongs to ${genesisDid}, expected ${did}.`);
    if (operation.prev !== previousCid) throw new InvalidLogError(`Operation ${index} of the directory's log does not follow the one before it.`);
    if (!(await isSignedByAny(operation, readData(operations[Math.max(0, index - 1)]).rotationKeys))) {
      throw new InvalidLogError(`Operation ${index} of the directory's log is not signed by a rotation key of ${did}.`);
    }
    previousCid = formatCid(Uint8Array.of(...CID_PREFIX, ...hash));
  }
  return operations.map(readData);
}
