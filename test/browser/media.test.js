import assert from 'node:assert/strict'
import { spawnSync } from 'node:child_process'
import { once } from 'node:events'
import { readFileSync } from 'node:fs'
import { createServer } from 'node:http'
import { test } from 'node:test'
import { fileURLToPath } from 'node:url'
import { createImageFile, launchChromium } from './chromium.js'
import { findPost, formatThreadRoute, openClient } from './client.js'
import { callXrpc, createAccount, createPost, takeDownRecordInView, viewUrl, waitUntil } from './network.js'

async function uploadBlob({ hostUrl, accessJwt }, mimeType, body) {
  const response = await fetch(`${hostUrl}/xrpc/com.atproto.repo.uploadBlob`, { method: 'POST', body, headers: { 'Content-Type': mimeType, Authorization: `Bearer ${accessJwt}` } })
  return (await response.json()).blob
}

const getEmbed = async ({ uri }) => (await callXrpc(viewUrl, `app.bsky.feed.getPosts?uris=${uri}`)).posts[0].embed

const waitForStatus = (url, expectedStatus) => waitUntil(async () => assert.equal((await fetch(url, { method: 'HEAD' })).status, expectedStatus))

const waitForWidth = (image, expectedWidth) => waitUntil(async () => assert.equal(await image.evaluate(({ naturalWidth }) => naturalWidth), expectedWidth))

test('a post shows the thumbnail of the view, enlarges it, and loses both with a takedown', async (t) => {
  const account = await createAccount('panorama')
  const page = await openClient(t)
  const { buffer } = await createImageFile(page, 'wide.png', { width: 2400, height: 120 })
  const image = await uploadBlob(account, 'image/png', buffer)
  const post = await createPost(account, 'A wide image', { embed: { $type: 'app.bsky.embed.images', images: [{ image, alt: 'Horizon' }] } })
  await page.route(/sync\.getBlob/, (route) => route.abort())
  await page.goto(`${viewUrl}/${formatThreadRoute(post)}`)
  const thumbnail = findPost(page, 'A wide image').getByAltText('Horizon')
  await waitForWidth(thumbnail, 1000)
  await thumbnail.click()
  await waitForWidth(page.locator('img.enlarged'), 2000)

  const { images: [{ thumb, fullsize }] } = await getEmbed(post)
  assert.equal(await thumbnail.getAttribute('src'), thumb)
  await takeDownRecordInView(post)
  await waitForStatus(thumb, 404)
  await waitForStatus(fullsize, 404)
})

// Returns a page of another origin than the view's. It needs a real server: Chromium counts a page that
// page.route has fulfilled as public, and refuses its requests to loopback addresses.
async function openPlayer(t) {
  const server = createServer((_, response) => response.setHeader('Content-Type', 'text/html').end('<video muted></video>')).listen(0, '127.0.0.1')
  await once(server, 'listening')
  const browser = await launchChromium()
  t.after(() => browser.close().then(() => server.close()))
  const page = await browser.newPage()
  await page.goto(`http://127.0.0.1:${server.address().port}/`)
  await page.addScriptTag({ path: fileURLToPath(import.meta.resolve('hls.js/dist/hls.min.js')) })
  return page
}

const readFrameColor = (video) => video.evaluate((element) => {
  const context = new OffscreenCanvas(1, 1).getContext('2d')
  context.drawImage(element, 0, 0, 1, 1)
  const [red, , blue] = context.getImageData(0, 0, 1, 1).data
  return red > 200 ? 'red' : blue > 200 ? 'blue' : 'none'
})

test('a video plays and seeks in hls.js', { skip: !!spawnSync('ffmpeg', ['-version']).error && 'a view without ffmpeg serves no HLS' }, async (t) => {
  const account = await createAccount('streamer')
  // It has H.264 and AAC, and is red for 20 s and then blue for 20 s.
  const blob = await uploadBlob(account, 'video/mp4', readFileSync(new URL('testdata/red-then-blue.mp4', import.meta.url)))
  const { playlist, thumbnail } = await getEmbed(await createPost(account, 'Two colors', { embed: { $type: 'app.bsky.embed.video', video: blob } }))
  await waitForStatus(playlist, 200)
  await waitForStatus(thumbnail, 200)

  const video = (await openPlayer(t)).locator('video')
  await video.evaluate((element, playlist) => new Promise((resolve, reject) => {
    const player = new Hls({ maxMaxBufferLength: 8, maxBufferLength: 8 }) // The seek then needs another segment.
    player.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && reject(new Error(details)))
    player.loadSource(playlist)
    player.attachMedia(element)
    element.onloadeddata = resolve
  }), playlist)
  await waitUntil(async () => assert.equal(await readFrameColor(video), 'red'))
  await video.evaluate((element) => Object.assign(element, { currentTime: 30 }))
  await waitUntil(async () => assert.equal(await readFrameColor(video), 'blue'))
  await video.evaluate((element) => element.play())
  await waitUntil(async () => assert.ok(await video.evaluate(({ currentTime }) => currentTime > 30.5)))
})
