// The scenario of TestKnownIssueUnlikeInTheBrowserKeepsADuplicateThatIsTakenDown, which checks the printed likeCount.
import { test } from 'node:test'
import { openClient } from './client.js'
import { callXrpc, createAccount, createPost, createRecords, listRecords, takeDownRecordInView, waitUntilIndexed } from './network.js'

test('one of two likes is taken down, and the other is undone', async (t) => {
  const [account, collection] = [await createAccount('moderatedliker'), 'app.bsky.feed.like']
  const subject = await createPost(account, 'Liked twice')
  const [hidden, visible] = await createRecords(account, collection, [{ subject }, { subject }])
  await takeDownRecordInView(hidden)
  await callXrpc(account.hostUrl, 'com.atproto.repo.deleteRecord', { input: { repo: account.did, collection, rkey: visible.uri.split('/').at(-1) }, token: account.accessJwt })
  await waitUntilIndexed(account) // A lagging view would make the client list the host's records.
  const page = await openClient(t, { account })
  await page.evaluate(async ([uri, subject]) => {
    const { deleteDuplicates } = await import(new URL('api/records.js', document.querySelector('script[type=module]').src))
    await deleteDuplicates(uri, 'like', subject)
  }, [visible.uri, subject])
  console.log(`likeCount=${(await listRecords(account, collection)).length}`)
})
