// HTTP and XRPC requests, with timeouts and errors that name the server.

import { explainError, nameService } from './explanations.js';

const REQUEST_TIMEOUT_MS = 30_000;

/**
 * @typedef {object} RequestOptions
 * @property {QueryParameters} [parameters]
 * @property {object} [input] The JSON value or Blob of a procedure.
 * @property {'GET' | 'POST'} [method] The default is POST if there is an input.
 * @property {string} [token]
 * @property {Record<string, string>} [headers]
 * @property {number} [timeoutMs] It includes reading the response body.
 * @property {(headers: Headers) => void} [observeHeaders] Receives those of the response, also after an error.
 */

export class XrpcError extends Error {
  /** Its message is for the user. @param {string} origin @param {number} status @param {string} code @param {string} serverMessage */
  constructor(origin, status, code, serverMessage) {
    super(explainError(origin, status, code, serverMessage));
    this.origin = origin;
    this.serverMessage = serverMessage;
    this.status = status;
    this.code = code;
  }
}

export class ConnectionError extends Error {
  /** @param {string} origin @param {string} predicate What the server did, with advice. @param {unknown} cause */
  constructor(origin, predicate, cause) {
    super(`${nameService(origin)} ${predicate}`, { cause });
    this.origin = origin;
  }
}

/** Whether a service failed or was silent, which says nothing about the request's result. @param {unknown} error */
export function isServiceFailure(error) {
  return error instanceof ConnectionError || (error instanceof XrpcError && error.status >= 500 && error.status !== 501);
}

/** @param {unknown} error @param {string[]} codes */
export function hasErrorCode(error, ...codes) {
  return error instanceof XrpcError && codes.includes(error.code);
}

/** Returns a successful response, or throws. @param {string} url @param {RequestOptions} [options] */
export async function sendRequest(url, { input, method, token, headers, observeHeaders, timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const body = input instanceof Blob ? input : input && new Blob([JSON.stringify(input)], { type: 'application/json' });
  const { origin } = new URL(url);
  const response = await fetch(url, {
    method: method ?? (body ? 'POST' : 'GET'),
    body,
    headers: { ...headers, ...(token && { Authorization: `Bearer ${token}` }) },
    credentials: 'omit',
    // A redirect could take a password to a server that the user has not seen.
    redirect: 'error',
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((cause) => {
    throw new ConnectionError(origin, 'did not respond. Check your connection, or try again later.', cause);
  });
  observeHeaders?.(response.headers);
  if (!response.ok) {
    const details = await response.json().catch(() => ({}));
    throw new XrpcError(origin, response.status, details.error, String(details.message ?? details.error_description ?? `HTTP status: ${response.status}`));
  }
  return response;
}

/** @param {string} serviceUrl @param {string} nsid @param {QueryParameters} [parameters] */
export function formatXrpcUrl(serviceUrl, nsid, parameters = {}) {
  const url = new URL(`/xrpc/${nsid}`, serviceUrl);
  for (const [name, values] of Object.entries(parameters)) {
    for (const value of [values ?? []].flat()) url.searchParams.append(name, String(value));
  }
  return url.href;
}

/** @param {string} serviceUrl @param {string} nsid @param {RequestOptions} [options] */
export function sendXrpc(serviceUrl, nsid, options = {}) {
  return sendRequest(formatXrpcUrl(serviceUrl, nsid, options.parameters), options);
}

/** Returns the JSON body, or an empty object if there is none. @param {Response} response */
export async function readJson(response) {
  const text = await response.text().catch((cause) => {
    throw new ConnectionError(new URL(response.url).origin, 'sent an incomplete response. Check your connection.', cause);
  });
  try {
    return JSON.parse(text || '{}');
  } catch (cause) {
    throw new Error(`${nameService(new URL(response.url).origin)} did not answer as an AT Protocol server.`, { cause });
  }
}

/** @param {string} serviceUrl @param {string} nsid @param {RequestOptions} [options] */
export async function callXrpc(serviceUrl, nsid, options) {
  return readJson(await sendXrpc(serviceUrl, nsid, options));
}

/** Yields each page of a listing. @param {(cursor: string | undefined) => Promise<any>} fetchPage */
export async function* iteratePages(fetchPage) {
  for (let cursor, isLast = false; !isLast; ) {
    const page = await fetchPage(cursor);
    yield page;
    [isLast, cursor] = [!page.cursor || page.cursor === cursor, page.cursor];
  }
}
