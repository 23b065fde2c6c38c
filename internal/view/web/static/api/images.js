// Prepares an image for upload.

/** The lowest limit of the lexicons' image fields. */
const MAX_IMAGE_BYTES = 1_000_000;

/** @param {ImageBitmap} bitmap @param {AspectRatio} size @param {string} type */
function encodeImage(bitmap, { width, height }, type) {
  const canvas = new OffscreenCanvas(width, height);
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext('2d'));
  if (type === 'image/jpeg') {
    // JPEG has no transparency, and would show it as black.
    context.fillStyle = 'white';
    context.fillRect(0, 0, width, height);
  }
  context.imageSmoothingQuality = 'high';
  context.drawImage(bitmap, 0, 0, width, height);
  return canvas.convertToBlob({ type, quality: 0.85 });
}

/** Whether file has more frames than prepareImage keeps. Without ImageDecoder, as on a page without HTTPS, any GIF may. @param {File} file */
export async function mayBeAnimated(file) {
  try {
    const decoder = new ImageDecoder({ type: file.type, data: await file.arrayBuffer(), preferAnimation: true });
    await Promise.all([decoder.tracks.ready, decoder.completed]);
    const frameCount = decoder.tracks.selectedTrack?.frameCount ?? 1;
    decoder.close();
    return frameCount > 1;
  } catch {
    return file.type === 'image/gif';
  }
}

/**
 * Scales file to at most maxSidePixels and MAX_IMAGE_BYTES. Every image is encoded again, which
 * removes metadata such as the location of a photograph.
 * @param {File} file @param {number} maxSidePixels @returns {Promise<PreparedImage>}
 */
export async function prepareImage(file, maxSidePixels) {
  const bitmap = await createImageBitmap(file).catch(() => {
    throw new Error(`"${file.name}" is not an image that this browser can decode.`);
  });
  const types = file.type === 'image/png' ? ['image/png', 'image/jpeg'] : ['image/jpeg'];
  for (let scale = Math.min(1, maxSidePixels / Math.max(bitmap.width, bitmap.height)); ; scale *= 0.75) {
    const [width, height] = [bitmap.width, bitmap.height].map((side) => Math.max(1, Math.round(side * scale)));
    for (const type of types) {
      const blob = await encodeImage(bitmap, { width, height }, type);
      if (blob.size <= MAX_IMAGE_BYTES) return { blob, aspectRatio: { width, height } };
    }
  }
}
