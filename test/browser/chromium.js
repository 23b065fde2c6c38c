// Starts Chromium for scripts that run under scripts/with-chromium.
import { chromium } from 'playwright-core'

export function launchChromium() {
  return chromium.launch({
    executablePath: process.env.MUMBLE_CHROMIUM,
    args: ['--disable-gpu', '--disable-quic', '--no-first-run', '--disable-background-networking', '--disable-component-update', '--disable-sync'],
  })
}

export const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true }

// Returns a PNG file for setInputFiles, drawn in the browser. Noise makes it incompressible.
export async function createImageFile(page, name, { width = 64, height = 48, hasNoise = false } = {}) {
  const dataUrl = await page.evaluate(({ width, height, hasNoise }) => {
    const canvas = Object.assign(document.createElement('canvas'), { width, height })
    const image = new ImageData(width, height)
    for (let index = 0, state = 1; index < image.data.length; index++) {
      state = (state * 48271) % 0x7fffffff
      image.data[index] = index % 4 === 3 ? 255 : hasNoise ? state % 256 : 100
    }
    canvas.getContext('2d').putImageData(image, 0, 0)
    return canvas.toDataURL()
  }, { width, height, hasNoise })
  return { name, mimeType: 'image/png', buffer: Buffer.from(dataUrl.split(',')[1], 'base64') }
}
