// The configuration that the view writes into the page.

/** @type {{viewDid: string, directoryUrl: string, mediaUrl: string, hostUrls?: string[], labelers?: string[], defaultLabelers?: string[], oauth: {metadataPath: string, scope: string}}} */
export const config = JSON.parse(document.body.dataset.config ?? '');
