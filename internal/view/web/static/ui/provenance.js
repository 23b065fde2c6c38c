// Fetches the proof of a post, and reports exactly what was verified.

import { config } from '../api/config.js';
import { resolveVerifiedDid } from '../api/identity.js';
import { parseAtUri } from '../api/syntax.js';
import { sendXrpc } from '../api/xrpc.js';
import { InvalidLogError } from '../proof/operations.js';
import { AbsentRecordError, FormerHostError, ReplacedRecordError, verifyAuthor, verifyHandle, verifyPost } from '../proof/verify.js';
import { createElement, setChildren } from './dom.js';
import { describeError, renderServerMessage } from './feedback.js';
import { renderFacts } from './format.js';
import { createIcon } from './icons.js';

/** A record has at most 1 MB, and its path a few kilobytes. */
const MAX_PROOF_BYTES = 4 << 20;

/** @param {Response} response */
async function readProof(response) {
  let byteCount = 0;
  const limiter = new TransformStream({
    transform(chunk, controller) {
      byteCount += chunk.length;
      if (byteCount > MAX_PROOF_BYTES) controller.terminate();
      else controller.enqueue(chunk);
    },
  });
  const buffer = await new Response(response.body?.pipeThrough(limiter)).arrayBuffer();
  if (byteCount > MAX_PROOF_BYTES) throw new Error(`The host's proof has more than ${MAX_PROOF_BYTES} bytes.`);
  // A proxy can answer in place of the host, with status 200.
  if (byteCount === 0 || /^text\/|json|xml/.test(response.headers.get('Content-Type') ?? '')) throw new Error(`${new URL(response.url).origin} did not answer with a proof. Try again later.`);
  return new Uint8Array(buffer);
}

/** A server that fails is no evidence of forgery. */
class MissingEvidenceError extends Error {}

/** @param {unknown} cause @returns {never} */
function reportMissingEvidence(cause) {
  throw cause instanceof InvalidLogError ? cause : new MissingEvidenceError(describeError(cause), { cause });
}

/** Makes each check as soon as it has the evidence, so that a later outage does not hide its result. @param {Post} post */
async function fetchAndVerify(post) {
  verifyAuthor(post);
  if (!isSecureContext) throw new MissingEvidenceError('Browsers provide WebCrypto only to pages served over HTTPS or from localhost.');
  const parameters = parseAtUri(post.uri);
  const identity = await resolveVerifiedDid(parameters.did).catch(reportMissingEvidence);
  if (!identity.handles.includes(post.author.handle)) identity.handles.push(...identity.formerHandles);
  verifyHandle(post, identity);
  const carBytes = await sendXrpc(identity.hostUrl, 'com.atproto.sync.getRecord', { parameters }).then(readProof).catch(reportMissingEvidence);
  return { identity, result: await verifyPost(post, identity, carBytes, config.mediaUrl) };
}

/** @param {Post} post @param {Identity} identity @param {Awaited<ReturnType<typeof verifyPost>>} result */
function renderDetails(post, identity, result) {
  const source = identity.did.startsWith('did:plc:') ? 'signed operation log' : 'DID document';
  const checks = [
    `The key, host and claimed handle came directly from the ${source} at ${new URL(identity.documentUrl).origin}, not from this view.`,
    `All ${result.blockCount} blocks of the host's proof match their SHA-256 hashes.`,
    `The commit has a valid ${result.curveName} signature by that key.`,
    `A Merkle path of length ${result.nodeCount} leads from the commit to this record.`,
    'The record shown here is identical to the signed one.',
  ];
  const facts = {
    Account: identity.did, Host: identity.hostUrl, Key: `did:key:${identity.signingKey}`,
    Revision: result.rev, Commit: result.commitCid, Record: post.cid,
  };
  const [handle = identity.did] = identity.handles;
  const isRenamed = handle !== post.author.handle && identity.handles.includes(post.author.handle);
  return [
    createElement('p', {}, `The account that calls itself @${handle} signed exactly this post.`, isRenamed && ` It was formerly @${post.author.handle}.`,
      !!post.record.pollUri && ' Its poll is another record, and is not verified.'),
    createElement('ul', {}, ...checks.map((check) => createElement('li', {}, createIcon('check'), check))),
    renderFacts(facts),
    createElement('small', {}, 'Not verified: counts, display name, avatar, polls, quoted posts, the bytes of images, and whether the directory withholds an operation. '
      + 'This view supplied the code that ran these checks, and the address of the directory.'),
  ];
}

/** @param {Post} post @returns {Promise<{outcome: string, heading: string, details: Child[]}>} */
async function checkProvenance(post) {
  try {
    const { identity, result } = await fetchAndVerify(post);
    return { outcome: 'success', heading: 'Verified in your browser', details: renderDetails(post, identity, result) };
  } catch (error) {
    if (error instanceof AbsentRecordError) return { outcome: '', heading: 'Not in the account now', details: [createElement('p', {}, error.message)] };
    if (error instanceof ReplacedRecordError) return { outcome: '', heading: 'Not the current version', details: [createElement('p', {}, error.message)] };
    const isForged = !(error instanceof MissingEvidenceError || error instanceof FormerHostError);
    const verdict = isForged ? { outcome: 'failure', heading: 'Verification failed' } : { outcome: '', heading: 'Could not be verified' };
    return { ...verdict, details: [createElement('p', {}, describeError(error)), renderServerMessage(error)] };
  }
}

/** @param {Post} post */
function renderProvenance(post) {
  const panel = createElement('section', { class: 'notice provenance', 'aria-label': 'Provenance', 'aria-live': 'polite' }, 'Fetching the proof…');
  checkProvenance(post).then(({ outcome, heading, details }) => {
    panel.className += ` ${outcome}`;
    setChildren(panel, createElement('h2', {}, createIcon('shield'), heading), ...details);
  });
  return panel;
}

/** @type {WeakMap<Element, ProvenanceRegion>} By its element. */
const regions = new WeakMap();

/** The part of a post that shows its provenance panel. */
export class ProvenanceRegion {
  element = createElement('div', { 'data-provenance': '' });
  #button;
  #getPost;
  /** The JSON of the values that the open panel has checked. */
  #checkedJson = '';

  /** @param {HTMLElement} button @param {() => Post} getPost */
  constructor(button, getPost) {
    this.#button = button;
    this.#getPost = getPost;
    button.ariaExpanded = 'false';
    regions.set(this.element, this);
  }

  get isOpen() {
    return this.element.hasChildNodes();
  }

  /** Distinguishes a post from its repost in the same list. */
  get key() {
    return `${this.element.closest('[data-key]')?.getAttribute('data-key')} ${this.#getPost().uri}`;
  }

  /** Reuses the panel of previous only if it has checked the same values, because a view can alter a post in any response. @param {ProvenanceRegion} [previous] */
  openPanel(previous) {
    const post = this.#getPost();
    this.#checkedJson = JSON.stringify([post.uri, post.cid, post.record, post.embed, post.author.did, post.author.handle]);
    const isReusable = previous && previous.#checkedJson === this.#checkedJson;
    setChildren(this.element, (isReusable && previous.element.querySelector('section')) || renderProvenance(post));
    this.#button.ariaExpanded = 'true';
  }

  togglePanel() {
    if (!this.isOpen) return this.openPanel();
    setChildren(this.element);
    this.#button.ariaExpanded = 'false';
  }
}

/** Is setChildren, but the posts that stay keep their open panels. @param {HTMLElement} container @param {Child[]} children */
export function setChildrenKeepingPanels(container, ...children) {
  const listRegions = () => [...container.querySelectorAll('[data-provenance]')].flatMap((element) => regions.get(element) ?? []);
  const openRegions = new Map(listRegions().filter(({ isOpen }) => isOpen).map((region) => [region.key, region]));
  setChildren(container, ...children);
  for (const region of listRegions()) if (openRegions.has(region.key)) region.openPanel(openRegions.get(region.key));
}
