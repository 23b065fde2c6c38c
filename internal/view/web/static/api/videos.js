// Checks a video before its upload. It reads only the structure, because this browser may lack a codec that others have.

const MAX_VIDEO_BYTES = 100_000_000;
/** The view's limit. A file has a few dozen before its media. */
const MAX_BOXES = 10_000;

/** Yields the content of each MP4 box of type in container. It ends at a box that exceeds container. @param {Blob} container @param {string} type */
async function* findBoxes(container, type) {
  for (let [start, boxCount] = [0, 0]; start + 16 <= container.size && boxCount < MAX_BOXES; boxCount++) {
    const header = new DataView(await container.slice(start, start + 16).arrayBuffer());
    // The size 1 is followed by one of 64 bits, and the size 0 extends to the end.
    const headerBytes = header.getUint32(0) === 1 ? 16 : 8;
    const size = headerBytes === 16 ? Number(header.getBigUint64(8)) : header.getUint32(0) || container.size - start;
    if (size < headerBytes || start + size > container.size) return;
    if (new TextDecoder().decode(header.buffer.slice(4, 8)) === type) yield container.slice(start + headerBytes, start + size);
    start += size;
  }
}

/** Whether a box at path has a content for which isMatch holds. @param {Blob} container @param {string[]} path @param {(content: Blob) => Promise<boolean>} isMatch @returns {Promise<boolean>} */
async function hasBox(container, [type, ...rest], isMatch) {
  for await (const content of findBoxes(container, type)) {
    if (await (rest.length > 0 ? hasBox(content, rest, isMatch) : isMatch(content))) return true;
  }
  return false;
}

/** @param {File} file */
export async function checkVideo(file) {
  if (file.type !== 'video/mp4' || file.size > MAX_VIDEO_BYTES) throw new Error(`"${file.name}" is not an MP4 video of at most 100 MB.`);
  const hasVideoTrack = await hasBox(file, ['moov', 'trak', 'mdia', 'hdlr'], async (handler) => (await handler.slice(8, 12).text()) === 'vide');
  if (!hasVideoTrack || !(await hasBox(file, ['mdat'], async () => true))) throw new Error(`"${file.name}" is not an MP4 video, or is incomplete.`);
}
