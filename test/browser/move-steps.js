// The steps of the Account page that several test files take.
import { approveAtHost, findButton, findLink, signInAtHost } from './client.js'
import { createInviteCode, hostUrls } from './network.js'

export async function openSettings(page, linkName) {
  await findLink(page, 'Account').click()
  await findLink(page, linkName).click()
}

export async function openHostPage(page, linkName, password) {
  const [hostPage] = await Promise.all([page.context().waitForEvent('page'), findLink(page, linkName).click()])
  await approveAtHost(hostPage, password, 'Sign in')
  return hostPage
}

export async function enterCodeFromHost(page, password) {
  const hostPage = await openHostPage(page, "your host's account page", password)
  await findButton(hostPage, 'Show a code').click()
  await page.getByLabel('Confirmation code').fill(await hostPage.locator('code').innerText())
  await hostPage.close()
}

// Returns a page that offers to copy the data to the second host.
export async function beginMove(t, account, afterSignIn) {
  const page = await signInAtHost(t, account, { destinationUrl: hostUrls[1] })
  await afterSignIn?.()
  await openSettings(page, 'Move to another host')
  await page.getByLabel('Address of the new host').fill(hostUrls[1])
  await findButton(page, 'Continue').click()
  await page.getByLabel('Invite code').fill(await createInviteCode(hostUrls[1]))
  await approveAtHost(page, 'another-secret-password', 'Create account and allow')
  await findButton(page, 'Copy my data').waitFor()
  return page
}

export async function finishMove(page, password, beforeSignature) {
  await findButton(page, 'Copy my data').click()
  await enterCodeFromHost(page, password)
  await beforeSignature?.()
  await findButton(page, 'Move my account').click()
  return page.getByText('Your account is now on').innerText()
}
