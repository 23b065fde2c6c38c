// Writes the screenshots of docs/images from a running `mumble up`, after posting as its demonstration accounts:
//
//   MUMBLE_CLUSTER=$PWD/mumble-data/cluster.json scripts/with-node test \
//     ../scripts/with-chromium node browser/screenshots.js DASHBOARD_URL OUTPUT_DIRECTORY
import { PHONE, launchChromium } from './chromium.js'
import { callXrpc, createPost, createRecords, viewUrl, waitUntilIndexed } from './network.js'

const [dashboardUrl, outputDirectory] = process.argv.slice(2)
const DESKTOP = { viewport: { width: 1240, height: 760 } }
const browser = await launchChromium()

async function signIn({ did }) {
  const { host: hostUrl } = await callXrpc(viewUrl, `social.mumble.view.getRepoStatus?did=${did}`)
  const input = { identifier: did, password: 'mumble-demo' }
  return { ...(await callXrpc(hostUrl, 'com.atproto.server.createSession', { input })), hostUrl }
}

async function openPage(account, route, options) {
  const localStorage = [{ name: 'mumble.session', value: JSON.stringify(account) }]
  const page = await browser.newPage({ storageState: { cookies: [], origins: [{ origin: viewUrl, localStorage }] }, locale: 'en-US', ...options })
  await page.goto(`${viewUrl}/${route}`, { waitUntil: 'networkidle' })
  return page
}

// Runs in the page. Returns a base64 PNG.
function drawLandscape() {
  const canvas = Object.assign(document.createElement('canvas'), { width: 1000, height: 360 })
  const context = canvas.getContext('2d')
  const fillPath = (color, path) => Object.assign(context, { fillStyle: color }).fill(new Path2D(path))
  fillPath('#ffd9b8', 'M0 0H1000V360H0z')
  fillPath('#ff9671', 'M620 150a70 70 0 1 0 140 0 70 70 0 1 0-140 0')
  fillPath('#b58fd6', 'M0 220L190 90 380 220 520 150 720 230 880 130 1000 200V360H0z')
  fillPath('#7a62cc', 'M0 260Q200 170 420 260T1000 240V360H0z')
  fillPath('#3f3489', 'M0 330Q350 270 600 315T1000 300V360H0z')
  return canvas.toDataURL().split(',')[1]
}

async function postLandscape(account) {
  const body = Buffer.from(await (await browser.newPage()).evaluate(drawLandscape), 'base64')
  const headers = { 'Content-Type': 'image/png', Authorization: `Bearer ${account.accessJwt}` }
  const { blob } = await (await fetch(`${account.hostUrl}/xrpc/com.atproto.repo.uploadBlob`, { method: 'POST', headers, body })).json()
  const images = [{ image: blob, alt: 'A sunset behind purple hills', aspectRatio: { width: 1000, height: 360 } }]
  return createPost(account, 'The hills tonight, in five shapes.', { embed: { $type: 'app.bsky.embed.images', images } })
}

const { actors } = await callXrpc(viewUrl, 'app.bsky.actor.getSuggestions?limit=3')
const [user, ...friends] = await Promise.all(actors.map(signIn))
const question = await createPost(friends[0], 'This post passed through a host, a relay and a view. How do you know that I wrote it?')
await createPost(user, 'My browser just checked the signature.', { reply: { root: question, parent: question } })
const landscape = await postLandscape(user)
for (const account of [user, ...friends]) await createRecords(account, 'app.bsky.feed.like', [{ subject: question }, { subject: landscape }])
await waitUntilIndexed(user)

const timeline = await openPage(user, '', DESKTOP)
await timeline.screenshot({ path: `${outputDirectory}/web-timeline.png` })

const thread = await openPage(user, question.uri.replace('at://', '#/post/').replace('app.bsky.feed.post/', ''), DESKTOP)
await thread.getByRole('button', { name: 'Verify provenance' }).first().click()
await thread.getByText('Verified in your browser').waitFor()
await thread.screenshot({ path: `${outputDirectory}/web-provenance.png` })

const phone = await openPage(user, `#/profile/${user.did}`, { ...PHONE, colorScheme: 'dark', deviceScaleFactor: 1.5 })
await phone.screenshot({ path: `${outputDirectory}/web-phone.png` })

// The dashboard adds a point to its charts every second.
const dashboard = await browser.newPage(DESKTOP)
await dashboard.goto(dashboardUrl)
await dashboard.waitForTimeout(90_000)
await dashboard.screenshot({ path: `${outputDirectory}/dashboard.png`, fullPage: true })
await browser.close()
