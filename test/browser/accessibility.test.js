import assert from 'node:assert/strict'
import { test } from 'node:test'
import { PHONE } from './chromium.js'
import { findButton, findLink, findPost, formatThreadRoute, openClient, submitDraft, waitForText } from './client.js'
import { createAccount, createPost, listRecords, waitUntil } from './network.js'

const hasFocus = (locator) => locator.evaluate((element) => element === document.activeElement)

async function activateByKeyboard(page, locator) {
  await locator.waitFor()
  for (let pressCount = 0; !(await hasFocus(locator)); pressCount++) {
    assert.ok(pressCount < 80, `Tab does not reach ${locator}`)
    await page.keyboard.press('Tab')
  }
  assert.equal(await locator.evaluate((element) => getComputedStyle(element).outlineStyle), 'solid')
  await page.keyboard.press('Enter')
}

// Runs in the page. Returns the texts whose WCAG contrast with their background color is below 4.5.
function listLowContrastTexts() {
  const context = new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true })
  const computeLuminance = (color) => {
    context.fillStyle = color
    context.fillRect(0, 0, 1, 1)
    const [red, green, blue] = [...context.getImageData(0, 0, 1, 1).data]
      .map((byte) => (byte <= 10 ? byte / 255 / 12.92 : ((byte / 255 + 0.055) / 1.055) ** 2.4))
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue
  }
  const getBackground = (element) => {
    const { backgroundColor } = getComputedStyle(element)
    return backgroundColor === 'rgba(0, 0, 0, 0)' ? getBackground(element.parentElement) : backgroundColor
  }
  return [...document.body.querySelectorAll('*')].filter((element) => {
    const [first, second] = [getComputedStyle(element).color, getBackground(element)].map((color) => computeLuminance(color) + 0.05)
    return Math.max(first / second, second / first) < 4.5 && [...element.childNodes].some((node) => node instanceof Text)
  }).map((element) => element.textContent)
}

test('signs in, posts, likes, verifies and deletes by keyboard alone', async (t) => {
  const account = await createAccount('typist')
  const page = await openClient(t, { hostUrl: account.hostUrl })
  await page.getByRole('heading', { name: 'Home' }).waitFor()
  await activateByKeyboard(page, findLink(page, 'Sign in'))
  await page.getByLabel('Handle', { exact: true }).waitFor()
  await page.keyboard.type(`${account.handle}\n`)
  await findButton(page, 'Continue to the host').waitFor()
  await page.keyboard.press('Enter')
  await page.locator('[type=password]:focus').waitFor()
  await page.keyboard.type(`${account.password}\n`)
  await waitForText(page, 'appear here')

  await activateByKeyboard(page, findButton(page, 'New post'))
  await page.keyboard.press('Escape')
  assert.ok(await hasFocus(findButton(page, 'New post')))
  await page.keyboard.press('Enter')
  await page.keyboard.type('Typed')
  await page.keyboard.press('Escape')
  await activateByKeyboard(page, findButton(page.getByRole('dialog', { name: 'Discard this draft?' }), 'Cancel'))
  await page.keyboard.press('Control+Enter')

  const post = findPost(page, 'Typed')
  await activateByKeyboard(page, findButton(post, 'Like'))
  await waitUntil(async () => assert.equal((await listRecords(account, 'app.bsky.feed.like')).length, 1))
  assert.ok(await hasFocus(findButton(post, 'Like (1)')))
  await activateByKeyboard(page, findButton(post, 'Verify provenance'))
  await waitForText(post, 'Verified in your browser')
  await activateByKeyboard(page, findButton(post, 'Delete post'))
  await activateByKeyboard(page, findButton(page, 'Delete'))
  assert.ok(await hasFocus(page.getByText('You deleted this post.')))
})

test('fits a phone, with named controls and readable colors in both themes', async (t) => {
  const account = await createAccount('mobile-user-name')
  const original = await createPost(account, 'W'.repeat(300))
  const page = await openClient(t, { account, route: formatThreadRoute(original), ...PHONE })
  const checkPage = async () => {
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width)
    assert.doesNotMatch(await page.locator('body').ariaSnapshot(), /- (button|link|textbox|searchbox|img):?$/m)
    for (const colorScheme of ['light', 'dark']) {
      await page.emulateMedia({ colorScheme })
      assert.deepEqual(await page.evaluate(listLowContrastTexts), [], colorScheme)
    }
  }
  await findButton(page, 'Reply').tap()
  await checkPage()
  await submitDraft(page, 'From a phone')
  await findButton(findPost(page, 'From a phone'), 'Like').tap()
  await findButton(findPost(page, 'From a phone'), 'Verify provenance').tap()
  await waitForText(page, 'Verified in your browser')
  await checkPage()
  for (const name of ['Home', 'Search', 'Notifications', 'Profile', 'Account']) {
    await findLink(page, name).tap()
    await page.getByRole('heading', { name, level: 1 }).waitFor()
    await checkPage()
  }
})
